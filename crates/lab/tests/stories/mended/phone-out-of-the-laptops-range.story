# h3 hears three phones, and not the laptop. h4 hears the laptop, which does not hear it.
camp north s0 h0 h1 h2 h3 h4
camp south s1
apart s0 h3
deaf s0 h4
apart h3 h4
wait 1m
create h3 r0 sighting name=Ana_Ruiz text=~2000
create h4 r1 sighting name=Mei_Lin text=~2000
wait 10s
expect h3 custodied r0
expect h4 custodied r1
expect h3 finds Mei Lin
lose h3
lose h4
expect s0 whole r0
expect s0 whole r1
