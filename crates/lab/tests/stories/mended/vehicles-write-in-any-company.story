# Three vehicles wait together, and a truck that wrote on the road parks beside two phones.
camp north s0
camp south h0 h1
camp yard t0 t1 d0
alone t2
wait 1m
create t0 r0 sighting name=Ana_Ruiz text=~2000
create t1 r1 sighting name=Mei_Lin text=~2000
create d0 r2 sighting name=Bo_Chen text=~2000
create t2 r3 sighting name=Omar_Haddad text=~2000
wait 10m
move t2 south
wait 2m
lose t2
lose h0
expect h1 whole r3
