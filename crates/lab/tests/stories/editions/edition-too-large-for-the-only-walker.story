# The phone that links the districts has dropped editions of bulky summaries, and has little room to fetch them again.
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
capacity 450KB h9
wait 1m
move h9 b1
wait 10m
move h9 a1
repeat 3
create s0 r$ sighting name=Ana_Ruiz a$x*450=~40
create s0 rr$ sighting name=Ana_Ruiz a$y*450=~40
create s0 s$ sighting name=Ana_Ruiz b$x*450=~40
create s0 ss$ sighting name=Ana_Ruiz b$y*450=~40
create s0 t$ sighting name=Ana_Ruiz c$x*450=~40
create s0 tt$ sighting name=Ana_Ruiz c$y*450=~40
create s0 u$ sighting name=Ana_Ruiz d$x*450=~40
create s0 uu$ sighting name=Ana_Ruiz d$y*450=~40
create s0 v$ sighting name=Ana_Ruiz e$x*450=~40
create s0 vv$ sighting name=Ana_Ruiz e$y*450=~40
create s0 w$ sighting name=Ana_Ruiz f$x*450=~40
create s0 ww$ sighting name=Ana_Ruiz f$y*450=~40
round
wait 6h
end
route h9 b1 a1
heal 10d
