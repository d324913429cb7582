# fails: Broken (Arrives)
# Each pass is cut short. The camp then drowns, and damage takes an earlier slice on the one truck that has its news.
seed 17
camp c0 s0 h0 h1
camp c1 s1 h2 h3
camp c2 s2 h4
alone t0
wait 1m
create h1 r0 sighting name=Ana_R0
create h1 r1 sighting name=Ana_R1 text=~2000
wait 10s
meet t0 c0 30s 2468B
wait 2m
create s0 r2 sighting name=Ana_R2 text=~2000
create h0 r3 sighting name=Ana_R3
wait 10s
meet t0 c0 30s 2428B
wait 2m
create h1 r4 sighting name=Ana_R4
create t0 r5 sighting name=Ana_R5 text=~2000
wait 10s
meet t0 c0 30s 2028B
wait 2m
create h0 r6 sighting name=Ana_R6 text=~2000
wait 10s
meet t0 c0 30s 1209B
wait 2m
lose s0
lose h0
lose h1
flip t0 1s
heal
