# The phones are idle, so only the drone can notice that their hub has hung.
camp north s0 h0 h1 h2
camp south s1
camp east s2
alone d0
wait 1m
move d0 north
wait 5m
hang s0 10m
create d0 r0 sighting name=Ana_Ruiz text=~2000
wait 3m
