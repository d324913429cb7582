# h1 is under half full, but has set most of the rest aside for its own writes, which wait for their past.
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
camp c4 s6
camp c4 h14
capacity 431KB h1
create h0 r0 person name=Mei_Lin status=missing text=~1531
wait 5764313us
edit h1 r0 notes=~2078 status=noted_1
wait 10275us
move h1 c4
repeat 37
create h1 g18.$ sighting status=seen detail*200=~40
end
create s6 r12 supply quantity=1000 text=~23071
wait 4548s
