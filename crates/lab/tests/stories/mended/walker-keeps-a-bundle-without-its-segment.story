# The only walker drops a segment to make room, and keeps its bundle, which no other district can then take.
camp c0 h1
camp c1 s1
alone t0
district v0 c0 c1 c2 t0
camp c3 s3
camp c3 h4
camp c3 h5
camp c4 h6
camp c5 s4
alone t1
district v1 c3 c4 c5
camp c3 h8
alone d0
camp new s5
capacity 748KB h8
meet t1 c4 30000ms 7500000B
create h6 r3 roster guest/0=Omar_Haddad text=~3217
meet t1 c3 30000ms 7500000B
move d0 c2
repeat 23
create s4 g42.$ sighting status=seen detail*200=~40
end
wait 9h
route t0 c0 c1 c2 new
route t1 c3 c5
route h8 c5 c1
heal 20d
