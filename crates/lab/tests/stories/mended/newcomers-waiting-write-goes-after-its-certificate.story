# The south's laptop holds a waiting write of a newcomer's, of whom h2 has never heard when it is switched on again.
camp north s0 h0 h1 h3
camp south s1 h2
late h3
wait 1m
create s0 r0 person name=Bo_Chen status=missing
create h2 r1 sighting name=Mei_Lin
wait 10s
read h3 r0
wait 5s
crash h2 5m
move h3 south
wait 1m
create h3 r2 sighting name=Bo_Chen
wait 5s
expect s1 unavailable r2
move h3
wait 235s
create h2 r3 sighting name=Ana_Ruiz
wait 5s
expect s1 finds Ana Ruiz
