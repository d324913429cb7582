# A repair forgets nothing of a write that had settled, and never takes one that it has lost for such a write.
camp c0 s0 h0 h1
camp c1 s1
camp c2 s2
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz text=~500
heal
expect h0 lasting r0
move h0
create h0 r1 sighting name=Bo_Berg text=~500
wait 5s
flip h0 1s
wait 2h
expect h0 lasting r0
expect h0 saved r1
