camp north s0 s1 h0 h1
camp south s2
wait 1m
meet s1 s2 10m 150MB
create h0 r0 sighting name=Ana_Ruiz text=~2000
create s2 r1 sighting name=Mei_Lin text=~2000
wait 2m
expect s2 whole r0
expect s0 whole r1
