# A full drone has the last copy of a write, which waits for segments that the drone has no room for.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 507KB d0
existing h0 r1 roster guest/0=Ivana_Horvat
create s0 r2 sighting name=Ivana_Horvat status=missing about=r1 text=~6954
lose h0
move d0 c0
wait 219s
repeat 38
create s0 g11.$ sighting status=seen detail*200=~40
wait 2s
end
edit s0 r2 -text
move h1 
wait 1592s
wipe s0 1s
heal
