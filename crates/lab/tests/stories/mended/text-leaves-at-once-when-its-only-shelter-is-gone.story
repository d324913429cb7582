# A report's only shelter and the truck that took its text are destroyed, and nobody says so. The phones that have the text are
# no longer keepers. They must still hand it to the first truck.
camp north s0 h0 h1 h2 h3 h4 h5
camp a s1
camp b s2
camp c s3
alone t0 t1
wait 1m
create s0 ana person name=Ana_Ruiz text=~2000
wait 1m
pass t1 north
lose t1
lose s0
wait 10m
crash h0 1h
crash h1 1h
crash h2 1h
wait 2h
pass t0 north
pass t0 a
expect s1 whole ana
