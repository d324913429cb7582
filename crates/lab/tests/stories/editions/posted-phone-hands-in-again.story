# Receipts stay in their district, so a posted phone hears that its write is lasting only if its new hub sends for them.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3
route t1 b1 b2 b3
route t2 a1 b1
wait 1m
create h2 note sighting name=Ana_Ruiz text=~900
wait 1m
expect h2 custodied note
move h2 b1
heal
