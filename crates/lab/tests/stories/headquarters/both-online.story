# Two shelters of different districts are online. Neither is a publisher, and no vehicle comes.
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
wait 1m
meet a2 base 2h 200MB
meet b2 base 2h 200MB
wait 10m
repeat 8
create s2 r$ sighting name=Ana_Ruiz$ text=~900
wait 56s
expect s5 finds Ana Ruiz$
fetch s5 r$
wait 56s
expect s5 whole r$
expect s9 whole r$
end
