# The third shelter is wiped, so its small truck may let go of no more news, and fills. It must still fetch the old segments.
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
wipe s2 1m
wait 2m
pass t0 b0
repeat 100
create s0 e$ sighting detail*200=~40
end
create s0 last sighting name=Ana_Ruiz
repeat 20
pass t0 a0
pass t0 a1
pass t0 b0
wait 1h
end
expect s2 finds Ana Ruiz
