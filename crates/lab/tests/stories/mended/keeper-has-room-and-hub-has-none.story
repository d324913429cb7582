# With one shelter and one truck, the third copy must get past a hub that has no room.
seed 59011
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c2 h7
alone t0
capacity 649KB h5
capacity 762KB h7
create h1 r0 roster guest/0=Ivana_Horvat text=~4556
move h0 c2
wait 346s
meet t0 c0 30000ms 7500000B
move h1 c2
repeat 16
create s0 g9.$ sighting status=seen text=~30000
wait 2s
end
create h7 r10 supply quantity=1000 text=~21858
wait 9h
heal
