# The last segment drowns with the town, so the rest of its district must accept the edition without having that segment.
camp a1 s0 h0
camp a2 s1 h1 h2
camp b1 s2 h3 h4
camp b2 s3
camp a3 s4
camp a4 s5
camp b3 s6
alone t0 t1 t2
district north a1 a2 a3 a4 t0
district south b1 b2 b3 t1
border t2
wait 1m
create s0 first sighting name=Kofi_Mensah
wait 1m
pass t0 a1
pass t0 a2
create s0 last sighting name=Ana_Ruiz
wait 1m
pass t2 a1
lose s0
lose h0
pass t2 b1
create h3 later sighting name=Mei_Lin
wait 1m
pass t2 b1
pass t2 a2
expect s1 finds Ana Ruiz
expect s1 finds Mei Lin
declare-lost s1 s0
route t0 a2 a3 a4
route t1 b1 b2 b3
route t2 a2 b1
heal
