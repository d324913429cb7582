# A laptop that has hung is carried into a camp. Its beacon is the better one, and nobody answers for it.
camp north s0 h0 h1 h2
camp south s1
wait 1m
move s0
wait 1m
hang s0 10m
move s0 north
wait 3s
create h0 r0 sighting name=Ana_Ruiz
wait 1s
expect h1 finds Ana Ruiz
expect h2 finds Ana Ruiz
