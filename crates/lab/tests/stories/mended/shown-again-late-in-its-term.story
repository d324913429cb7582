# A handheld with no hub shows a lease again just before its day is over. That begins another day, which a restart does not undo.
camp north s0 h0 h1 h2 h3 h4
alone t0
wait 1m
create s0 rice supply quantity=1000
wait 10s
expect h4 whole rice
move h4
wait 23h
expect h4 whole rice
pass t0 h4
wait 1h
crash h4 10s
wait 2h
expect h4 whole rice
wait 25h
expect h4 unavailable rice
