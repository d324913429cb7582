# A name crosses three districts, and is opened whole in the last. What was written after it was seen never overtakes it.
camp a1 s0 h0 h1
camp a2 s1
camp b1 s2 h2 h3
camp b2 s3
camp c1 s4 h4
camp a3 s5
camp b3 s6
alone t0 t1 t2 t3
district north a1 a2 a3 t0
district middle b1 b2 b3 t1
district south c1
border t2 t3
route t0 a1 a2 a3
route t1 b1 b2 b3
route t2 a1 b1
route t3 b1 c1
existing s0 report person name=Ana_Ruiz status=missing
existing s0 stock supply quantity=100
wait 1m
create h0 sighting sighting name=Omar_Haddad status=alive text=~2000
edit h0 stock quantity+=5
edit h0 report status=injured
wait 10s
edit h0 report status=alive
wait 1m
pass t2 a1
expect s0 shows stock quantity 105
pass t2 b1
expect s2 finds Omar Haddad
expect h2 shows report status alive
create h2 reply sighting name=Mei_Lin status=alive
wait 1m
pass t1 b1
pass t1 b2
expect s3 finds Mei Lin
expect s3 shows report status alive
pass t3 b1
pass t3 c1
expect s4 finds Mei Lin
expect s4 shows report status alive
expect s4 finds Omar Haddad
fetch s4 sighting
heal
expect s4 whole sighting
