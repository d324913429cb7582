# The camp's segment reaches its publisher by the link, and other districts' editions come back by it.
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
uplink s2 s0 40B
wait 5m
create s2 north sighting name=Ana_Ruiz text=~900
create h3 south sighting name=Mei_Lin text=~900
wait 30m
pass t2 a1
pass t2 b1
expect s3 finds Ana Ruiz
fetch s3 north
pass t2 b1
pass t2 a1
wait 30m
expect s2 finds Mei Lin
fetch s2 south
wait 30m
pass t2 a1
pass t2 b1
pass t2 a1
wait 30m
expect s3 whole north
expect s2 whole south
heal
