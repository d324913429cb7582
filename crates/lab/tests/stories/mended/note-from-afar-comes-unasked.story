# A note on another district's record reaches that record's shelters in one trip, along with its summary.
camp a1 s0
camp a2 s1
camp a3 s2
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
existing s0 r0 person name=Ana_Ruiz status=missing text=~300
wait 1m
pass t2 a1
pass t2 b1
edit s3 r0 note=~600
wait 1m
pass t1 b1
pass t2 b1
pass t2 a1
pass t0 a1
pass t0 a2
pass t0 a3
expect s0 whole r0
expect s1 whole r0
expect s2 whole r0
