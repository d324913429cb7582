# A phone edits a record whose create its shelter is holding back, and rightly gets no copy.
camp north s0 h0 h1 h2 h3 h4
camp south s1 h5 h6
camp east s2
alone t0
existing h0 stock supply quantity=100
wait 1m
edit h1 stock quantity+=5
wait 1m
expect h4 shows stock quantity 105
move h4 south
wait 5m
create h4 r0 sighting name=Ana_Ruiz status=alive
wait 1m
edit h5 r0 status=injured
wait 5m
expect s1 holds-back
expect s1 misses Ana Ruiz
expect h5 own-edits r0
read h5 r0
heal
expect h5 whole r0
