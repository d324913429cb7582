# The last edit of r0 got two notes under one name, so no other device took it, or any later write of its device.
camp north s0 h0 h1 h2
camp south s1
alone t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz status=injured place=7
wait 10s
edit h0 r0 status=alive place+=1
wait 10s
edit h1 r0 place=9
create h1 r1 sighting name=Bo_Chen status=alive
wait 2m
expect h1 custodied r1
heal
expect s1 finds Bo Chen
