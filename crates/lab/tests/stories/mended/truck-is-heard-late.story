# For the first five seconds of the pass the truck hears the laptop, and cannot reach it.
camp north s0
camp south s1
alone t0
deaf s0 t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~2000
meet t0 north 30s 7.5MB
wait 5s
hears s0 t0
wait 2m
pass t0 south
expect s1 whole r0
