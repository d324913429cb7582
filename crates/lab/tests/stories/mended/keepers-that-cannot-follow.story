# The keepers skipped the place of a write, and so cannot take its bundle. They can still hold it whole.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 h3
alone t0
capacity 412KB h3
repeat 15
create h3 g1.$ sighting status=seen detail*200=~40
wait 2s
end
move h3
meet t0 c1 30000ms 7500000B
create s1 r2 supply quantity=1000 text=~1583
wait 1396s
meet t0 c0 7003ms 42552B
move h3 c0
wait 4629621us
wipe s0 1s
create h0 r4 sighting name=Ivana_Horvat status=missing about=r2 text=~1604
wait 3m
