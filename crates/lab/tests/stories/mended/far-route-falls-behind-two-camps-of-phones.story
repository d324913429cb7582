# Two camps of phones lie between the routes. The first has fetched later segments again when the request for earlier ones reaches it.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
camp m2 h5 h6 h7
alone d0 t1 d2
capacity 2MB h2 h3 h4 h5 h6 h7
capacity 2MB t1
capacity 1MB d2
wait 1m
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
pass t1 middle
pass t1 m2
pass d2 m2
pass d2 b0
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
pass t1 middle
pass t1 m2
pass d2 m2
pass d2 b0
repeat 50
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
end
create s0 last sighting name=Ana_Ruiz
repeat 80
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
pass t1 middle
pass t1 m2
pass d2 m2
pass d2 b0
wait 6h
end
expect s3 finds Ana Ruiz
