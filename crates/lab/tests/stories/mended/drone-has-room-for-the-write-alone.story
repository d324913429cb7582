# A parked drone had a write's summary, but no room for its whole bundle. So it was never asked to be the third.
latency 173625us
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
alone t1
capacity 971KB h0
capacity 405KB h1
capacity 724KB d0
existing h0 r0 person name=Kofi_Mensah status=missing
repeat 22
create s0 g1.$ sighting status=seen text=~30000
wait 2s
end
meet t1 c0 30000ms 7500000B
meet d0 c0 30000ms 7500000B
wait 45404us
create h0 r3 supply quantity=1000
wait 668688us
wait 47423us
create h0 r4 supply quantity=1000
wait 81140us
create h0 g6.$ sighting status=seen detail*200=~40
wait 2s
create s0 r7 supply quantity=1000 text=~6552
wait 208s
repeat 33
create s0 g15.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c0 30000ms 7500000B
edit s0 r7 text=~4935 round=16
wait 6106s
edit h0 r0 notes=~1747 status=noted_23
edit h0 r4 text=~8965 round=26
move d0 c0
wait 894s
