# In the north the truck hears two phones. In the east it hears the laptop too, which does not hear it.
camp north s0 h0 h1 h2 h3
camp east s1 h4 h5
alone t0
apart t0 s0 h0 h1
deaf s1 t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~2000
create s1 r1 sighting name=Mei_Lin text=~2000
wait 10s
pass t0 north
pass t0 east
expect s1 whole r0
pass t0 north
expect s0 whole r1
