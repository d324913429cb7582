camp north s0 h0 h1 h2 h3
camp south s1
wait 1m
hang s0 20m
wait 1s
create h3 r0 sighting name=Ana_Ruiz text=~2000
wait 2m
lose h3
wait 1m
expect h0 whole r0
wait 20m
expect s0 whole r0
create h0 r1 sighting name=Mei_Lin text=~2000
wait 10s
expect h0 custodied r1
