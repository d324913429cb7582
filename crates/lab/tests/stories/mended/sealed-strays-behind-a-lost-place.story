# A shelter has the last copy of a sealed write. Damage takes the last copy of a segment before it, which it does not depend on.
seed 477
camp c0 s0 h0
camp c1 s1
camp c2 s2
alone t0
alone t1
wait 10s
create s1 r0 person name=Ana_Ruiz status=missing
pass t0 c1
pass t0 c0
create h0 r1 person name=Mei_Lin status=missing text=~300
wait 1m
lose h0
lose s1
lose t0
meet t1 c0 30s 100B
wait 1m
flip s0 1s
heal
