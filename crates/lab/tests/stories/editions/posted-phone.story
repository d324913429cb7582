# A phone outruns its district's edition. Its next write waits for that edition.
camp a1 s0 h4 h1 h0  # The last is no keeper, so it has no slices to hand over.
camp b1 s1 h2 h3
# With fewer than three shelters, a district would send its segments abroad too.
camp a2 s2
camp a3 s3
alone t0 t1
district north a1 a2 a3 t1
district south b1
border t0
route t0 a1 b1
route t1 a1 a2 a3
existing s0 report person name=Ana_Ruiz status=missing
existing h0 stock supply quantity=100
wait 1m
create h1 first sighting name=Kofi_Mensah
wait 1m
pass t0 a1
pass t0 b1
edit h1 stock quantity+=5
edit h1 report status=alive
wait 1m
expect h0 shows stock quantity 105
expect h0 shows report status alive
move h0 b1
wait 5m
create h0 note sighting name=Mei_Lin status=alive
wait 5m
expect s1 misses Mei Lin
expect s1 holds-back
expect s1 shows report status missing
expect h0 saved note
status h0
wait 1s
pass t0 a1
pass t0 b1
wait 5m
expect s1 finds Mei Lin
expect h0 shows stock quantity 105
expect h0 custodied note
heal
