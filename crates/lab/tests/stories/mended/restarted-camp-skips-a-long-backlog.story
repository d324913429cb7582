# A camp of phones is far behind the floor of its one drone, and is switched off every night. It still skips the backlog.
camp a0 s0
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3
alone d0
capacity 1MB d0
wait 1m
create s0 first sighting name=First
repeat 2
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
end
repeat 40
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
end
create s0 last sighting name=Ana_Ruiz
repeat 10
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 middle
crash h2 2h
crash h3 2h
crash h4 2h
wait 6h
end
expect h2 finds Ana Ruiz
