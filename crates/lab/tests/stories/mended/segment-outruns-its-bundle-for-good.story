# A border truck takes a segment without its bundle, and the only holders of that are never met again.
camp c0 s0
camp c1 h4
alone t0
camp c2 h6
alone t1
district v1 c2 t1
camp c3 s1
camp c4 s2
camp c5 h8
camp c6 h10
alone t2
district v2 c3 c4 c5 c6
camp c7 h12
alone t3
district v3 c7
alone t4
alone t5
alone t6
border t6
existing h8 r1 person name=Tomas_Berg status=missing text=~17938
route t0 c0 c1
route t1 c2
route t4 c2 c0
route t2 c3 c4 c5 c6
route t5 c6 c2
route t3 c7
route t6 c7 c3
create s2 r3 sighting name=Ivana_Horvat status=missing about=r1 text=~6790
edit h12 r3 status=seen_10
round
meet t6 c3 30s 7.5MB
route t6 c0 c5
heal 20d
