# A camp that meets only the headquarters for days stays in its district, and its writes become lasting without a link.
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
repeat 8
meet b0 base 2h 20MB
wait 12h
end
lose s9
create s3 r0 sighting name=Ana_Ruiz text=~900
wait 5m
repeat 2
pass t1 b0
pass t1 b1
pass t1 b2
end
pass t1 b0
expect s3 lasting r0
