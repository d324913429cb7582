# From hostile world 121000204. The drone replaces a value of another device, which joins its past, so the exception for a blind edit applies.
camp c0 s0
camp c0 h2
camp c1 h4
camp c2 s1
camp c2 h6
alone t0
alone d0
capacity 607KB d0
existing h4 r0 sighting name=Kofi_Mensah status=missing text=~2820
create h2 r2 supply quantity=1000 text=~2197
meet d0 c0 30000ms 7500000B
repeat 34
create h6 g5.$ sighting status=seen text=~30000
end
meet d0 c2 30000ms 7500000B
edit d0 r2 quantity=6000
wait 51s
edit d0 r0 text=~6438 round=13
wait 291749us
edit d0 r0 notes=~1607 status=noted_40
