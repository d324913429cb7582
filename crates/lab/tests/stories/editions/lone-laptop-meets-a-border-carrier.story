# A laptop with no phones meets only a border carrier before it is destroyed. Its text must survive on that truck.
camp a1 s0
camp a2 s1
camp a3 s2
camp a4 s6
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 a4 t0
district south b1 b2 b3 t1
border t2
route t0 a2 a3 a4
route t1 b1 b2 b3
route t2 a2 b1
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~900
wait 1m
pass t2 a1
lose s0
declare-lost s1 s0
heal
expect someone whole r0
