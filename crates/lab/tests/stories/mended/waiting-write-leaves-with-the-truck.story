# h2 reads in the north and writes in the south, which lacks what it read. The south is then destroyed.
camp north s0 h0 h1 h2
camp south s1 h3
alone t0
wait 1m
create s0 r0 person name=Bo_Chen status=missing
wait 5s
read h2 r0
wait 5s
move h2 south
wait 1m
create h2 r1 sighting name=Ana_Ruiz status=alive text=~2000
wait 20s
pass t0 south
lose s1
lose h2
lose h3
pass t0 north
expect s0 finds Ana Ruiz
expect s0 whole r1
