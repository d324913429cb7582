# The hub of the middle camp has news in the very streams whose old segments it asks for.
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
pass t0 middle
pass t1 middle
pass t1 b0
end
repeat 25
create h3 k$ sighting name=Middle
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
end
create s0 last sighting name=Ana_Ruiz
repeat 20
create h3 m$ sighting name=Middle
create s3 e$ sighting name=East
create s0 w$ sighting name=West
pass t0 a0
pass t0 middle
pass t1 middle
pass t1 b0
wait 6h
end
expect s3 finds Ana Ruiz
