# Three laptops' beacons are on, and none answers. The phones must not wait out each in turn.
camp north s0 h0 h1 h2
camp south s1
camp east s2
wait 1m
hang s0 10m
hang s1 10m
hang s2 10m
move s1 north
move s2 north
crash h0 1s
crash h1 1s
crash h2 1s
wait 2s
create h0 r0 sighting name=Ana_Ruiz text=~2000
wait 45s
expect h1 whole r0
