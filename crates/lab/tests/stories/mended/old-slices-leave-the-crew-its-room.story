# A small truck fetches old segments for a wiped shelter. Its crew must still have the room that it is promised.
camp a0 s0
camp a1 s1
camp b0 s2
alone t0
capacity 700KB t0
wait 1m
repeat 25
create s0 a$ sighting detail*200=~40
create s0 b$ sighting detail*200=~40
create s0 c$ sighting detail*200=~40
create s0 d$ sighting text=~2000 detail*200=~40
pass t0 a0
pass t0 a1
pass t0 b0
end
repeat 100
create s0 e$ sighting detail*200=~40
end
pass t0 a0
pass t0 a1
wipe s2 1m
wait 2m
pass t0 b0
pass t0 a0
pass t0 a1
repeat 40
create t0 w$ sighting text=~2000
wait 2s
end
