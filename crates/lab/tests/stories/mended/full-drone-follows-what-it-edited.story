# From hostile world 128010229. The same for a record that its crew has edited with no copy.
camp c0 s0
camp c0 h0
alone t0
alone d0
capacity 545KB d0
existing s0 r0 person name=Tomas_Berg status=missing text=~16272
repeat 26
create h0 g4.$ sighting status=seen text=~30000
end
meet d0 c0 30000ms 7500000B
repeat 10
create t0 g18.$ sighting status=seen detail*200=~40
end
edit d0 r0 name=Kofi_Mensah
edit t0 r0 status=seen_32
heal
