# A full handheld skips ahead past the creates of records that no hub has confirmed.
camp c0 s0
camp c0 h0
alone t0
alone d0
capacity 520KB h0
repeat 28
create h0 g2.$ sighting status=seen detail*200=~40
wait 2s
end
meet d0 c0 30000ms 7500000B
meet t0 c0 30000ms 7500000B
wait 1289s
move h0 
heal
