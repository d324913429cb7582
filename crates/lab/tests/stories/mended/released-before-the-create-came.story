# A handheld releases a record, and then gets the create of another that is about it.
radio 30KB
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h3
camp c1 h5
camp c2 s2
camp c2 h6
alone t1
create h5 r0 person name=Mei_Lin status=missing text=~7400
edit h3 r0 text=~28412 round=1
move h3 c2
wait 1320751us
wait 124244us
create s1 r3 sighting name=Ana_Ruiz status=missing about=r0 text=~14785
edit h3 r3 status=seen_14
edit h1 r0 text=~15575 round=16
read h6 r0
meet h5 c2 11480ms 101B
wait 683615us
wait 3103103us
release h3 r0
heal
