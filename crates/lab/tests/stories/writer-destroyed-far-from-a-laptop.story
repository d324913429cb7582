# In a camp with no laptop, the writer is destroyed 2 minutes after a write, and hours before custody.
camp hill h0 h1 h2 h3 h4
camp south s0 h5 h6
camp east s1 h7
alone t0
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~3000
create h4 r1 person name=Omar_Haddad status=missing text=~3000
wait 2m
expect h0 saved r0
lose h0
lose h4
wait 6h
heal
expect s0 finds Ana Ruiz
expect s0 whole r0
expect s1 whole r1
