# A full handheld edits a record blind, and has no room for a shelter's report.
camp c0 s0
camp c1 h7
camp c2 h8
camp c2 h9
alone t0
capacity 536KB h8
capacity 888KB h9
existing h8 r0 supply quantity=1000
repeat 35
create h9 g2.$ sighting status=seen detail*200=~40
wait 2s
end
create h8 r5 sighting name=Mei_Lin status=missing about=r0 text=~3577
meet t0 c2 30000ms 7500000B
crash h9 4925ms
wait 5890557us
move h8 c1
edit h9 r5 name=Ivana_Horvat
heal
