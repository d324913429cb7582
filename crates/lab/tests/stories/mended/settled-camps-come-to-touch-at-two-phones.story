# Long after everyone has joined a hub, h1 and h3 come in range of each other. Neither hears the other's laptop.
camp north s0 h0 h1 h4
camp south s1 h2 h3 h5
wait 1h
create s0 r0 sighting name=Ana_Ruiz text=~2000
create s1 r1 sighting name=Mei_Lin text=~2000
meet h1 h3 10m 150MB
wait 3m
expect s1 whole r0
expect s0 whole r1
