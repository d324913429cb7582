# A lone laptop drowns, and damage takes a segment before one of its writes on the one truck that has both.
seed 545
camp c0 s0
camp c1 s1
camp c2 s2 h0
alone t0
wait 1m
create s0 r0 sighting name=Ana_R0
create t0 r1 sighting name=Ana_R1
wait 10s
pass t0 c0
create t0 r2 sighting name=Ana_R2
wait 10s
pass t0 c0
create s0 r3 sighting name=Ana_R3
wait 10s
pass t0 c0
lose s0
flip t0 1s
heal
