# The two routes meet only in a camp whose phones are full of their own text, so they fetch no old segments for t1.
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
repeat 17
create h2 h2o$ sighting text=~30000
create h3 h3o$ sighting text=~30000
create h4 h4o$ sighting text=~30000
create s0 a$ sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
end
create s0 last sighting name=Ana_Ruiz
repeat 20
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
end
expect s3 finds Ana Ruiz
