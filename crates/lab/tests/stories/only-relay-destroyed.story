# A custodied write depends on news that one truck brought. The truck and the news's writer are both lost.
camp hill h0
camp south s0 h1 h2 h3
camp east s1 h4 h5
alone t0 t1
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~900
wait 1m
pass t1 hill
pass t1 south
create h1 r1 sighting about=r0 name=Ana_Ruiz status=alive text=~900
wait 10s
expect h1 custodied r1
lose t1
lose h0
heal
expect s1 whole r1
expect s1 whole r0
