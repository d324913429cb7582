# A small shelter is brought more than it can index. It refuses the rest, and goes on answering.
camp north s0
camp south s1
alone t0
capacity 200KB s1
create s1 own sighting name=Ana_Ruiz
repeat 250
create s0 a$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 b$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 c$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 d$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 e$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 f$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 g$ sighting name=~8 status=alive place=North_school
end
pass t0 north
repeat 250
create s0 h$ sighting name=~8 status=alive place=North_school
end
pass t0 north
pass t0 south
wait 1m
expect s1 refused-carries
expect s1 finds Ana Ruiz
