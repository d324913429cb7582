# A custodied write survives the loss of its writer and of the camp's laptop.
camp north s0 h0 h1 h2 h3
camp south s1 h4 h5
camp east s2 h6 h7
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz status=alive text=~2000
wait 10s
expect h0 custodied r0
lose h0
lose s0
heal
expect s1 finds Ana Ruiz
expect s1 whole r0
