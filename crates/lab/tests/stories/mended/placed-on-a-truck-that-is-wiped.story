# A full handheld's writes are placed on a truck, which is wiped.
camp c0 s0
camp c1 s2
camp c2 h2
camp c4 s4
alone t0
capacity 519KB h2
create s0 r0 roster guest/0=Kofi_Mensah text=~2234
repeat 23
create h2 g15.$ sighting status=seen detail*200=~40
end
meet t0 c2 30000ms 7500000B
edit h2 r0 text=~4776 round=19
wait 37s
wipe t0 4669ms
heal
