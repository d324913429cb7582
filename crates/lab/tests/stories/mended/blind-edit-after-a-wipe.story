# A wiped handheld cannot know what it has shown. But it cannot have shown a record that was made after it caught up.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
read h3 r0
wait 10s
wipe h3 5s
wait 1m
search h3 Mei Lin
wait 10s
create s0 r1 person name=Mei_Lin status=missing
wait 10s
move h3
wait 3m
edit h3 r0 status=alive
edit h3 r1 status=alive
wait 10s
expect h3 catching-up r0
expect h3 own-edits r1
wait 25h
expect h3 own-edits r0
move h3 north
wait 2m
expect h3 whole r0
