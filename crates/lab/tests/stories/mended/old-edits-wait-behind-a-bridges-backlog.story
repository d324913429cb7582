# Two trucks share only the middle camp, whose own texts fill every pass of the first. An old, short edit that the first
# truck has for the far side must not wait for all those.
camp a0 s0 h0 h1
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3 h5 h6
camp b1 s4
camp b2 s5
alone t0 t1
wait 1m
create h5 east person name=Mei_Lin status=missing text=~2000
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
edit s0 east note=~600
repeat 4
pass t0 a0
pass t0 a1
pass t0 a2
wait 10h
end
repeat 20
create h2 long$ sighting text=~45000
end
wait 5m
pass t1 middle
pass t1 b0
pass t1 middle
meet t0 middle 30s 100KB
wait 1h
pass t1 middle
pass t1 b0
expect s3 whole east
