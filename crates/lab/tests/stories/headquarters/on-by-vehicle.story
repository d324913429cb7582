# News goes up from a camp that a truck has brought it to, and goes on by truck from where it comes down.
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
create h1 r0 sighting name=Ana_Ruiz text=~900
wait 5m
pass t0 a3
pass t0 a1
meet a1 base 10s 300KB
wait 1h
meet b1 base 10s 300KB
wait 1h
pass t1 b1
pass t1 b0
expect s3 finds Ana Ruiz
expect s9 whole r0
