# The writer runs for three seconds of the pass, and the rest of its camp not at all.
camp north s0 h0 h1
camp south s1
alone t0
wait 1m
hang s0 5m
hang h1 5m
wait 1s
create h0 r0 sighting name=Ana_Ruiz text=~2000
wait 1s
hang h0 15s
wait 1s
meet t0 north 30s 7.5MB
wait 17s
hang h0 4m
wait 1m
pass t0 south
expect s1 whole r0
