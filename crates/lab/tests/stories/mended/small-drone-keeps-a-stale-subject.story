# A full drone takes no more of the log, so a shelter must refresh the record that its sighting is about.
camp c0 s0
alone d0
capacity 1451KB d0
existing s0 r3 person name=Ivana_Horvat status=missing text=~13418
camp c0 h2
repeat 37
create h2 g5.$ sighting status=seen text=~30000
end
create d0 r8 sighting name=Ivana_Horvat status=missing about=r3 text=~2340
meet d0 c0 30000ms 7500000B
repeat 22
create h2 g11.$ sighting status=seen detail*200=~40
end
edit h2 r3 notes=~2997 status=noted_12
heal
