# A drone that has let go of a segment must not go on pledging its bundle.
seed 77508
latency 39625us
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c2 s2
camp c2 h2
camp c2 h3
camp c2 h4
camp c2 h5
alone t0
alone d0
alone t1
capacity 1006KB h2
capacity 486KB h3
capacity 452KB d0
existing s2 r0 sighting name=Mei_Lin status=missing text=~13077
existing h5 r1 supply quantity=1000 text=~2976
repeat 19
create s2 g1.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c2 30000ms 7500000B
wait 99890us
meet d0 c2 30000ms 7500000B
wait 34504us
edit h5 r1 text=~5665 round=3
wait 37548us
create h3 r2 sighting name=Kofi_Mensah status=missing about=r1 text=~11891
wait 26s
edit s2 r0 status=seen_5
create s1 r3 supply quantity=1000 text=~19783
move d0 c2
read t0 r2
wait 1s
truncate t0 219204ms
meet s0 c2 30000ms 7500000B
wait 2251s
declare-lost s0 s1
meet t0 c2 30000ms 7500000B
edit s2 r3 text=~14342 round=16
create s2 r14 person name=Ana_Ruiz status=missing text=~27690
repeat 13
create h0 g33.$ sighting status=seen detail*200=~40
wait 2s
end
move h0 c2
create s0 r19 person name=Kofi_Mensah status=missing
heal
