# A cache needs a vehicle's help, and a full drone that is far behind is parked in its camp.
latency 116905us
radio 30KB
camp c0 s0
camp c0 h2
camp c0 h3
camp c0 h5
camp c1 h6
camp c1 h7
alone t0
alone d0
capacity 1010KB h5
capacity 441KB d0
existing h7 r0 supply quantity=1000
existing h6 r1 person name=Tomas_Berg status=missing text=~11330
existing h7 r3 supply quantity=1000 text=~5985
repeat 36
create h5 g4.$ sighting status=seen detail*200=~40
end
repeat 12
create h7 g9.$ sighting status=seen text=~30000
wait 2s
end
lose h7
meet d0 c1 30000ms 7500000B
wait 7652258us
lose h6
edit h5 r1 status=seen_13
move d0 c1
wait 174s
create s0 r6 sighting name=Kofi_Mensah status=missing about=r3 text=~2056
move h5 c1
edit h2 r0 quantity=25000
wait 404426us
meet c1 c0 30000ms 7500000B
wait 1975620us
edit h3 r1 name=Ivana_Horvat
heal
