# A handheld is a little behind when it comes back, and then gets places that are lost. It must still be sent a copy of a record that they did not edit.
seed 93052823
latency 903us
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c2 s2
camp c2 h3
camp c2 h4
camp c2 h5
camp c3 s3
camp c3 h6
camp c4 h7
camp c4 h8
alone t0
alone d0
alone t1
capacity 604KB h0
capacity 653KB h1
capacity 1075KB h2
capacity 649KB h3
capacity 1977KB h4
capacity 1167KB h5
capacity 1591KB h6
capacity 719KB h7
capacity 595KB h8
capacity 1664KB d0
create h2 r0 sighting name=Mei_Lin status=missing text=~4552
repeat 32
create s2 g2.$ sighting status=seen text=~30000
wait 2s
end
edit h4 r0 text=~16520 round=4
create h3 r2 roster guest/0=Ivana_Horvat
repeat 33
create h4 g9.$ sighting status=seen detail*200=~40
wait 2s
end
move h5 
edit s2 r0 text=~10482 round=11
repeat 28
create s2 g13.$ sighting status=seen detail*200=~40
wait 2s
end
power h4 35ms
wait 871978us
wait 1s
rollback s2 140457ms
edit h4 r2 -guest/2
heal
