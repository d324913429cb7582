# A truck that helps a far route passes its source on a very slow link, where the frame with the hello takes over 20 seconds.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
alone t0 t1
capacity 1MB h2 h3 h4 t0
wait 1m
repeat 2
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
end
repeat 25
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
end
create s0 q0a sighting detail*200=~40
create s0 n0 sighting name=N0x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N0x
expect s1 finds N0x
create s0 q1a sighting detail*200=~40
create s0 n1 sighting name=N1x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N1x
expect s1 finds N1x
create s0 q2a sighting detail*200=~40
create s0 n2 sighting name=N2x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N2x
expect s1 finds N2x
create s0 q3a sighting detail*200=~40
create s0 n3 sighting name=N3x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N3x
expect s1 finds N3x
create s0 q4a sighting detail*200=~40
create s0 n4 sighting name=N4x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N4x
expect s1 finds N4x
create s0 q5a sighting detail*200=~40
create s0 n5 sighting name=N5x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N5x
expect s1 finds N5x
create s0 q6a sighting detail*200=~40
create s0 n6 sighting name=N6x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N6x
expect s1 finds N6x
create s0 q7a sighting detail*200=~40
create s0 n7 sighting name=N7x
wait 5s
meet t0 a0 30s 15KB
wait 2m
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds N7x
expect s1 finds N7x
