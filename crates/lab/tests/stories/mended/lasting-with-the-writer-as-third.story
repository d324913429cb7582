# A custodied write becomes lasting when a shelter is declared lost, with its writer as the third holder.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
alone d0
capacity 1464KB h0
capacity 555KB h1
capacity 1482KB h2
capacity 571KB d0
move d0 c1
create h2 r0 sighting name=Kofi_Mensah status=missing text=~4836
meet t0 c1 30000ms 7500000B
edit s1 r0 status=seen_2
wait 267s
edit h2 r0 status=seen_11
repeat 24
create h2 g12.$ sighting status=seen text=~30000
wait 2s
end
move h2 c0
wait 29s
create h2 r3 sighting name=Ana_Ruiz status=missing about=r0
declare-lost s0 s1
heal
