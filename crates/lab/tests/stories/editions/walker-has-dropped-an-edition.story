# One phone links the districts. It stays in the north until it has dropped editions that the south lacks.
camp a1 s0 h0 h1 h9
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1
district north a1 a2 a3 t0
district south b1 b2 b3 t1
route t0 a1 a2 a3
route t1 b1 b2 b3
capacity 1MB h9
wait 1m
move h9 b1
wait 10m
move h9 a1
repeat 40
create s0 r$ sighting name=Ana_Ruiz detail$x*450=~40
round
wait 6h
end
route h9 b1 a1
heal 10d
