# A repaired keeper is full of stray bundles, one of them the last copy, and lacks the small segment that they need.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 613KB h0
capacity 863KB h1
existing h1 r1 sighting name=Ivana_Horvat status=missing text=~2490
repeat 31
create s0 g1.$ sighting status=seen text=~30000
wait 2s
end
repeat 7
create h1 g5.$ sighting status=seen detail*200=~40
end
wipe s0 1s
wait 688439us
truncate h1 30157ms
heal
