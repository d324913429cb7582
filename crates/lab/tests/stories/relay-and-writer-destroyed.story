# As only-relay-destroyed, but the two that are lost are the laptop that took the news in, and its lone writer.
camp hill h0
camp south s0 h1 h2 h3 h4
camp east s1 h5 h6
alone t0
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~900
wait 1m
meet hill south 30s 7.5MB
wait 2m
create h4 r1 sighting about=r0 name=Ana_Ruiz status=alive text=~900
wait 10s
expect h4 custodied r1
lose s0
lose h0
heal
expect s1 whole r1
expect s1 finds Ana Ruiz
