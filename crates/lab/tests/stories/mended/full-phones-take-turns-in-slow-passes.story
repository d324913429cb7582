# Twelve full phones share slow passes of 500 KB, in which one batch of writes takes several seconds. If they all sent at
# once, each would be cut off in the middle of a batch.
camp island h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11
capacity 2MB h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11
camp a s0
camp b s1
camp c s2
alone t0 t1 t2 t3
wait 1m
repeat 96
create h0 r0.$ sighting name=Ana_Ruiz text=~4000
create h1 r1.$ sighting name=Ana_Ruiz text=~4000
create h2 r2.$ sighting name=Ana_Ruiz text=~4000
create h3 r3.$ sighting name=Ana_Ruiz text=~4000
create h4 r4.$ sighting name=Ana_Ruiz text=~4000
create h5 r5.$ sighting name=Ana_Ruiz text=~4000
create h6 r6.$ sighting name=Ana_Ruiz text=~4000
create h7 r7.$ sighting name=Ana_Ruiz text=~4000
create h8 r8.$ sighting name=Ana_Ruiz text=~4000
create h9 r9.$ sighting name=Ana_Ruiz text=~4000
create h10 r10.$ sighting name=Ana_Ruiz text=~4000
create h11 r11.$ sighting name=Ana_Ruiz text=~4000
wait 1h
end
expect someone refused-carries
repeat 11
meet t0 island 30s 500KB
wait 2h
meet t1 island 30s 500KB
wait 2h
meet t2 island 30s 500KB
wait 2h
pass t0 a
pass t1 b
pass t2 c
pass t3 a
pass t3 b
pass t3 c
wait 2h
end
expect h0 drained
expect h1 drained
expect h2 drained
expect h3 drained
expect h4 drained
expect h5 drained
expect h6 drained
expect h7 drained
expect h8 drained
expect h9 drained
expect h10 drained
expect h11 drained
heal
