# The middle camp fetches a long backlog for t1, behind news that three shelters lack. It must keep room for more news.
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
repeat 100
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
repeat 10
create h2 wa$ sighting name=Wa$ text=~4000
create s0 xa$ sighting name=Xa$
wait 3m
pass t0 a0
pass t0 middle
create h3 va$ sighting name=Va$ text=~2000
wait 3m
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds Xa$
create h3 wb$ sighting name=Wb$ text=~4000
create s0 xb$ sighting name=Xb$
wait 3m
pass t0 a0
pass t0 middle
create h4 vb$ sighting name=Vb$ text=~2000
wait 3m
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds Xb$
create h4 wc$ sighting name=Wc$ text=~4000
create s0 xc$ sighting name=Xc$
wait 3m
pass t0 a0
pass t0 middle
create h2 vc$ sighting name=Vc$ text=~2000
wait 3m
pass t1 middle
pass t1 b0
wait 6h
expect h2 finds Xc$
end
