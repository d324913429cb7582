# From hostile world 120035007. A parked drone's own write is held back, and the laptop must pass it to its keeper.
camp c0 s0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
alone d0
capacity 571KB d0
camp c1 h5
camp c2 h6
create h6 r0 roster guest/0=Ivana_Horvat text=~4534
meet d0 c2 30000ms 7500000B
repeat 29
create h2 g1.$ sighting status=seen text=~30000
end
move d0 c0
move h2 c0
repeat 35
create h1 g7.$ sighting status=seen detail*200=~40
wait 2s
end
edit d0 r0 guest/2=Kofi_Mensah
wait 2444s
move d0 c1
meet t0 c1 30000ms 7500000B
wait 4693s
create d0 r15 person name=Ana_Ruiz status=missing
wait 14780s
