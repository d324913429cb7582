# No vehicle crosses the border. The link joins two shelters, of which only the first is a publisher.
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
route t2
uplink s0 s5 40B
wait 5m
create h2 north sighting name=Ana_Ruiz text=~900
wait 30m
expect s5 finds Ana Ruiz
fetch s5 north
wait 30m
expect s5 whole north
create h3 south sighting name=Mei_Lin text=~900
wait 7h
round
wait 30m
expect s0 finds Mei Lin
fetch s0 south
wait 30m
expect s0 whole south
heal
