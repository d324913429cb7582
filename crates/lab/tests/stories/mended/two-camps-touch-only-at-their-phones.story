# Neither laptop is heard by any phone of the other's. h1 and h3 hear each other.
camp north s0 h0 h1
camp south s1 h2 h3
meet h1 h3 10m 150MB
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~2000
create s1 r1 sighting name=Mei_Lin text=~2000
wait 3m
expect s1 whole r0
expect s0 whole r1
