# A truck's write survives only as a summary, on a lone handheld, behind a damaged segment.
seed 70
camp c0 h0
camp c1 s1 h1
camp c2 s2 h2
alone t0
wait 1m
create h0 r0 sighting name=Ana_R0 text=~300
wait 10s
pass t0 c0
create h0 r1 sighting name=Ana_R1 text=~300
create s1 r2 sighting name=Ana_R2 text=~300
wait 10s
pass t0 c0
create t0 r3 sighting name=Ana_R3 text=~300
wait 10s
pass t0 c0
wipe t0 1s
flip h0 1s
heal
expect s1 finds Ana R3
