# In each of two camps only one phone reaches the headquarters. One of the camps has no laptop.
camp a0 s0 h0
camp a1 s1
camp a2 s2
camp a3 h1 h2 h3
camp b0 s3
camp b1 s4
camp b2 s5
alone t0 t1
district hills a0 a1 a2 a3 t0
district coast b0 b1 b2 t1
headquarters base s9
create h2 r0 sighting name=Ana_Ruiz text=~900
wait 5m
meet h3 s9 20m 30MB
meet h0 s9 20m 30MB
wait 5m
expect s0 finds Ana Ruiz
expect s9 whole r0
create s0 r1 sighting name=Grace_Achebe
wait 3m
expect h1 finds Grace Achebe
