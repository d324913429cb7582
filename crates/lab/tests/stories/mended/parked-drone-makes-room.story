# A parked drone has no room for a burst of writes, and makes some before their 2 minutes are up.
radio 30KB
camp c0 s0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
alone d0
alone t1
capacity 852KB h2
capacity 556KB h3
capacity 801KB d0
repeat 30
create h1 g1.$ sighting status=seen text=~30000
end
wait 1622075us
wait 1685465us
move d0 c0
lose h4
wait 39s
repeat 8
create h2 g15.$ sighting status=seen text=~30000
wait 2s
end
move d0 c1
create s0 r6 roster guest/0=Ana_Ruiz text=~1686
create h1 g18.$ sighting status=seen detail*200=~40
wait 10564999us
meet c1 c0 30000ms 7500000B
create h5 r7 supply quantity=1000 text=~10270
wait 247s
repeat 30
create s1 g26.$ sighting status=seen detail*200=~40
wait 2s
end
wait 25s
wait 9497077us
meet t1 c0 30000ms 7500000B
wait 16044124us
wait 23s
meet d0 c0 30000ms 7500000B
