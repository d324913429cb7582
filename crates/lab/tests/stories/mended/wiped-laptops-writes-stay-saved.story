# Spare copies must not take the room that a wiped laptop's earlier writes need for a third disk, or its later ones get no mark.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 559KB h0
capacity 903KB h1
capacity 538KB d0
repeat 16
create h1 g1.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c0 30000ms 7500000B
wipe s0 524852ms
wait 1219s
move d0 c0
repeat 37
create s0 g18.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c0 14322ms 445630B
wait 6288s
create h0 r5 person name=Kofi_Mensah status=missing text=~9979
create s0 r8 person name=Tomas_Berg status=missing text=~2771
wait 1s
wipe s0 236265ms
meet t0 c0 30000ms 7500000B
wait 12972s
meet t0 c0 30000ms 7500000B
edit s0 r5 status=seen_42
create s0 last sighting status=seen
heal
expect s0 lasting last
