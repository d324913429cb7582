# Two trucks share only the middle camp, whose hub has room for one truck's load at a time. The second truck comes just once,
# and is still sending other loads when it has taken the one that was in the way.
camp a0 s0 h0 h1
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3 h5 h6
camp b1 s4
camp b2 s5
alone t0 t1
capacity 1400KB h2 h3 h4
wait 1m
create h0 west person name=Ana_Ruiz status=missing text=~2000
create h5 east person name=Mei_Lin status=missing text=~2000
repeat 10
create h2 long2.$ sighting text=~45000
create h3 long3.$ sighting text=~45000
create h4 long4.$ sighting text=~45000
pass t0 middle
pass t0 a0
pass t0 a1
pass t0 a2
end
repeat 4
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
pass t1 b1
pass t1 b2
wait 6h
end
edit h0 east notes=~16000
repeat 7
edit h5 west notes$=~9600
pass t1 b0
end
edit h5 west latest=~13000
repeat 3
pass t0 a0
pass t0 a1
pass t0 a2
pass t1 b0
pass t1 b1
pass t1 b2
wait 9h
end
pass t0 middle
wait 1h
meet t1 middle 30s 100KB
wait 1h
pass t0 middle
pass t0 a0
expect s0 whole west
