# A camp of three drowns, and damage takes a segment before some of its writes on the one truck that has them.
seed 33
camp c0 s0 h0 h1
camp c1 s1 h2 h3
camp c2 s2 h4
alone t0
wait 1m
create h0 r0 sighting name=Ana_R0
wait 10s
pass t0 c0
create h0 r1 sighting name=Ana_R1
create t0 r2 sighting name=Ana_R2
wait 10s
pass t0 c0
create s0 r3 sighting name=Ana_R3
create t0 r4 sighting name=Ana_R4
wait 10s
pass t0 c0
create s0 r5 sighting name=Ana_R5
create h1 r6 sighting name=Ana_R6
wait 10s
pass t0 c0
lose s0
lose h0
lose h1
flip t0 1s
heal
