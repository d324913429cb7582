# A small truck helps another that it meets twice and never again. Its own shelter is behind too, and must still catch up.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
alone t0 t1
capacity 1MB t0
wait 1m
repeat 2
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 b0
pass t0 t1
end
repeat 15
create s0 pa$ sighting detail*200=~40
create s0 pb$ sighting detail*200=~40
create s0 pc$ sighting detail*200=~40
create s0 pd$ sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 b0
end
repeat 15
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
end
repeat 2
pass t0 t1
wait 10m
end
create s0 last sighting name=Ana_Ruiz
repeat 5
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 b0
wait 6h
end
expect s3 finds Ana Ruiz
