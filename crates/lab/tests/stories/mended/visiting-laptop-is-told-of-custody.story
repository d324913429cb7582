camp north s0 h0 h1 h2
camp south s1
camp east s2
wait 1m
move s1 north
wait 5s
create s1 r0 sighting name=Ana_Ruiz text=~3000
wait 2m
expect s1 custodied r0
