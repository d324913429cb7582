# Each sighting is about the one before. A phone that can show one can show its subject.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 r0 sighting name=Ana_Ruiz
create s0 r1 sighting about=r0 status=alive
create s0 r2 sighting about=r1 status=alive
create s0 r3 sighting about=r2 status=alive
create s0 r4 sighting about=r3 status=alive
create s0 r5 sighting about=r4 status=alive
create s0 r6 sighting about=r5 status=alive
create s0 r7 sighting about=r6 status=alive
create s0 r8 sighting about=r7 status=alive
create s0 r9 sighting about=r8 status=alive
create s0 r10 sighting about=r9 status=alive
create s0 r11 sighting about=r10 status=alive
wait 10s
read h3 r11
wait 10s
move h3
wait 3m
expect h3 whole r11
expect h3 whole r10
expect h3 whole r0
