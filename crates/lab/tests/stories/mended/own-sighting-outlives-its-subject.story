# A full handheld is repaired alone. A truck brings back its own sighting, and it has no room for the person whom that is about.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
alone t0
capacity 523KB h0
existing s1 r0 supply quantity=1000 text=~7772
existing s1 r1 sighting name=Ivana_Horvat status=missing text=~3193
create h0 r2 roster guest/0=Tomas_Berg text=~1861
edit s0 r0 text=~17332 round=4
repeat 39
create s0 g5.$ sighting status=seen text=~30000
wait 2s
end
create h1 r4 sighting name=Kofi_Mensah status=missing about=r0 text=~7901
create h0 r5 sighting name=Kofi_Mensah status=missing about=r4
wait 3108416us
submit h0 1
meet t0 c0 4639ms 189141B
wait 11755us
flip h0 11874885ms
move h0
wait 6h
meet t0 h0 30000ms 7500000B
read h0 r5
read h0 r4
