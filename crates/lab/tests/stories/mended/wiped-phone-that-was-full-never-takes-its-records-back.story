# A wiped phone is full of new reports when its hub lists its old ones. It releases the new ones, and has room again.
camp north s0 h0 h1 h2
camp south s1
camp east s2
alone t0
capacity 816KB h1
wait 1m
repeat 4
create h1 old$ sighting status=seen detail*200=~40
wait 2s
end
wait 1m
move h1
wipe h1 1s
wait 1m
repeat 60
create h1 new$ sighting status=seen text=~12000
wait 2s
end
move h1 north
wait 10m
heal
repeat 60
release h1 new$
end
heal
repeat 5
create h1 later$ sighting status=seen text=~12000
wait 2s
end
wait 10m
move h1
wait 1m
expect h1 whole later4
expect h1 whole old3
