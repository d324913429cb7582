# The same at a handheld hub, whose floor a destroyed shelter's receipt still speaks for.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
alone t0
capacity 617KB h1
capacity 451KB h2
capacity 450KB h3
capacity 454KB h4
existing h2 r0 supply quantity=1000 text=~1811
repeat 34
create s0 g1.$ sighting status=seen detail*200=~40
wait 2s
end
lose h0
repeat 15
create s1 g9.$ sighting status=seen text=~30000
wait 2s
end
lose s1
wipe t0 1s
wipe s0 2549212ms
create h1 r7 sighting name=Mei_Lin status=missing about=r0
heal
