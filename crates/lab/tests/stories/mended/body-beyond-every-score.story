# Six trucks in a row join three shelters, through camps with no laptop. The first truck has no score for the far end.
camp west s0 h0
camp c1 h1
camp c2 h2
camp c3 h3
camp c4 h4
camp c5 h5
camp east s1
camp far s2
alone t0 t1 t2 t3 t4 t5
route t0 west c1
route t1 c1 c2
route t2 c2 c3
route t3 c3 c4
route t4 c4 c5
route t5 c5 east far
wait 1m
create h0 ana sighting name=Ana_Ruiz text=~900
heal 30d
expect s2 whole ana
