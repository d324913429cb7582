# The drone and h3 reach the laptop only through a phone, and the phones that they use hang. h2 comes later.
camp north s0 h0 h1 h3
camp south s1 h4
alone d0 h2
deaf s0 d0
apart s0 h3 h4
wait 1m
move d0 north
wait 10m
move h2 north
wait 5m
hang h0 1h
hang h1 1h
wait 1s
create h2 r0 sighting name=Ana_Ruiz text=~500
wait 2m
expect h2 custodied r0
wait 1m
expect h3 finds Ana Ruiz
