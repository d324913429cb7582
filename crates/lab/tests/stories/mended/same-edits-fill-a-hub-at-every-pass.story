# Two trucks share only the middle camp, whose hub has room for some of the edits. No receipt comes back for those that it has passed on.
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
repeat 150
edit s0 east note$=~900
pass t0 a0
end
repeat 3
pass t0 a0
pass t0 a1
pass t0 a2
wait 9h
end
repeat 3
pass t0 middle
wait 1h
pass t1 middle
create h2 a$ sighting text=~45000
create h3 b$ sighting text=~45000
wait 1h
end
pass t1 b0
expect s3 whole east
