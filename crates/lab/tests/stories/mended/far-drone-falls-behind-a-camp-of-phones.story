# A drone that falls behind the middle camp skips what it missed, which its shelter cannot do.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
alone t0 d1
capacity 1MB h2 h3 h4
wait 1m
repeat 2
pass t0 a0
pass t0 middle
pass d1 middle
pass d1 b0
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
create s0 last sighting name=Ana_Ruiz
repeat 30
pass t0 a0
pass t0 middle
pass d1 middle
pass d1 b0
wait 6h
end
expect s3 finds Ana Ruiz
