# A search covers the copies that a phone can still read.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 ana sighting name=Ana_Ruiz status=alive
wait 10s
expect h3 finds Ana Ruiz
move h3
wait 3m
expect h3 whole ana
expect h3 finds Ana Ruiz
