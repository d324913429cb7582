# A truck gives its own write to a lone laptop and is wiped. Damage takes a segment before it, which no other disk has.
seed 682
camp c0 s0
camp c1 s1
camp c2 s2 h0
alone t0 d0
wait 1m
create s0 r0 sighting name=Ana_R0
wait 10s
pass t0 c0
create t0 r1 sighting name=Ana_R1
wait 10s
pass t0 c0
create s0 r2 sighting name=Ana_R2 text=~300
create h0 r3 sighting name=Ana_R3 text=~300
wait 10s
pass t0 c0
wipe t0 1s
flip s0 1s
heal
