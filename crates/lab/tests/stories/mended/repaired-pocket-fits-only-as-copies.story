# A repaired handheld has room for copies of its records, but not for their updates. It never asked for copies.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
alone t0
alone d0
alone t1
capacity 860KB h0
capacity 682KB h1
capacity 474KB h2
capacity 687KB h3
capacity 543KB h5
capacity 764KB d0
existing h5 r0 sighting name=Ana_Ruiz status=missing text=~7547
wait 3111ms
repeat 25
create h5 g1.$ sighting status=seen detail*200=~40
wait 2s
end
lose t1
edit h2 r0 text=~9935 round=3
move d0 c0
create h1 r6 supply quantity=1000 text=~14429
lose h4
wait 8059s
repeat 38
create s0 g14.$ sighting status=seen text=~30000
wait 2s
end
flip h5 20171167ms
heal
