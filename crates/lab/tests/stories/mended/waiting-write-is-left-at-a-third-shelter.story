# The truck that took a waiting write out of its camp is lost too, after it has called at another shelter.
camp north s0 h0 h1 h2
camp south s1 h3
camp east s2
alone t0 t1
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
pass t0 east
lose s1
lose h2
lose h3
lose t0
pass t1 north
pass t1 east
expect s2 finds Ana Ruiz
expect s2 whole r1
