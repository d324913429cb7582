# Both signers forget an edition that has already left. Their next one must not be taken for it.
camp a1 s0 h0
camp b1 s1 h1 h2
# With fewer than three shelters, a district would send its segments abroad too.
camp a2 s2
camp a3 s3
alone t0 t1
district north a1 a2 a3 t1
district south b1
border t0
route t0 a1 b1
route t1 a1 a2 a3
wait 1m
create s0 first sighting name=Kofi_Mensah
wait 1m
pass t0 a1
pass t0 b1
wipe s0 1s
wipe h0 1s
wait 5m
create s0 second sighting name=Ana_Ruiz
wait 30h
pass t0 a1
pass t0 b1
expect s1 finds Ana Ruiz
heal
