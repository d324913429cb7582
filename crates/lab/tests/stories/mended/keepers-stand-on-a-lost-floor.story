# All that had a keeper's floor are wiped, and so is a writer. Its segments are on the keeper, and nobody can take them.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 803KB h0
existing s0 r0 supply quantity=1000 text=~7802
repeat 17
create h1 g1.$ sighting status=seen detail*200=~40
wipe d0 4451445ms
create h0 g9.$ sighting status=seen detail*200=~40
wait 2s
end
wipe h1 358329ms
wipe s0 186ms
wipe t0 73ms
heal
