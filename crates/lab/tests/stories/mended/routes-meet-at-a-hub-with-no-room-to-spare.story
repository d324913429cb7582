# Two trucks share only the middle camp, whose phones are too full to take spare copies of edits.
camp a0 s0 h0 h1
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3 h5 h6
camp b1 s4
camp b2 s5
alone t0 t1
capacity 2MB h2 h3 h4
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~2000
repeat 45
create h2 a$ sighting detail*200=~40
create h3 b$ sighting detail*200=~40
create h4 c$ sighting detail*200=~40
wait 5s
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
repeat 100
create s0 g$ sighting status=seen detail*200=~40
end
edit h5 r0 notes=~3000
repeat 8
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
expect s0 whole r0
expect s1 whole r0
expect s2 whole r0
