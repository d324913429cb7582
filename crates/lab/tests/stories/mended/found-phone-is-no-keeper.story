# h0 was a keeper, is declared lost, and turns up. Its receipts do not count, so others must keep the log.
camp north s0 h0 h1 h2 h3 h4
camp south s1
wait 1m
create s0 r0 sighting name=Mei_Lin text=~500
wait 10s
declare-lost s0 h0
wait 10s
create h4 r1 sighting name=Ana_Ruiz text=~500
wait 2m
expect h4 custodied r1
