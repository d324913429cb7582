# Only the keepers have a waiting write, and its writer has been revoked.
camp c0 s0 h0 h1
camp c1 s1 h2 h3 h4
alone t0
wait 1m
create s1 r0 person name=Ana_Ruiz
wait 3m
read h4 r0
wait 1s
move h4 c0
wait 1m
create h4 r1 sighting name=Mei_Lin about=r0
wait 10s
move h4
revoke s0 h4
wait 10s
lose h4
wipe s0 1s
heal
expect s1 finds Mei Lin
