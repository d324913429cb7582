# The middle camp fetches old segments for t1, on passes that are shorter than one of them. Each is resumed at the next.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
alone t0 t1
capacity 1MB h2 h3 h4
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
repeat 2
pass t1 middle
pass t1 b0
wait 1h
end
create s0 last sighting name=Ana_Ruiz
repeat 60
pass t0 a0
meet t0 middle 30s 20KB
wait 2m
pass t1 middle
pass t1 b0
wait 6h
end
expect s3 finds Ana Ruiz
