# The truck in the middle ranks lowest, and those at the ends do not hear each other.
camp yard t0 t1 t2 s0
apart t0 t1 s0
apart t2 s0
wait 1m
create t0 a sighting name=Ana_Ruiz text=~2000
create t1 b sighting name=Bo_Chen text=~2000
create t2 c sighting name=Mei_Lin text=~2000
wait 110s
expect s0 finds Mei Lin
