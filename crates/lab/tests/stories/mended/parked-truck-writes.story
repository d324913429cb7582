# What a truck's crew writes in a camp is held by the camp's keepers too, and is marked.
camp north s0 h0 h1 h2
camp south s1
alone t0
wait 1m
move t0 north
wait 2s
create t0 r0 sighting name=Ana_Ruiz text=~3000
wait 2m
expect t0 custodied r0
create t0 r1 sighting name=Mei_Lin text=~3000
wait 2m
expect t0 custodied r1
lose t0
wipe s0 1s
wait 2m
expect s0 whole r0
expect s0 whole r1
