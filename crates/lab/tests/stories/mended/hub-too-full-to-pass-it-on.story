# A write that its hub cannot pass on in the log must reach a third disk all the same.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c1 s1
camp c1 h4
camp c2 s2
camp c2 h7
alone t0
capacity 656KB h3
wait 18044s
create h1 r5 supply quantity=1000 text=~11583
create h3 r6 supply quantity=1000 text=~15888
move h2
wait 1876041us
edit h3 r6 text=~2837 round=3
create h3 r7 roster guest/0=Ana_Ruiz text=~4447
move h1 c3
repeat 10
create h3 g12.$ sighting status=seen detail*200=~40
end
repeat 29
create s1 g23.$ sighting status=seen detail*200=~40
end
wait 859s
meet t0 c3 30000ms 7500000B
move h4 c3
wait 372s
meet t0 c0 30000ms 7500000B
wait 1s
wipe s0 946506ms
move h0
wait 4356s
move h7 c0
edit h3 r7 guest/1=Ana_Ruiz
wait 3m
