# The keeper becomes a hub in the south. The receipts that it brought show a truck with its write, and will never grow.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3
route t1 b1 b2 b3
route t2 a1 b1
wait 1m
create h0 first sighting name=Ana_Ruiz text=~900
create h1 second sighting name=Mei_Lin text=~900
wait 1m
pass t0 a1
move h0 b4
move h1 b4
route t1 b1 b2 b3 b4
heal 5d
