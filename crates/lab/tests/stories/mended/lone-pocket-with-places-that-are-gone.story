# A handheld alone has places that went with a laptop's disk, and no index from which to start afresh.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
alone t0
capacity 637KB h0
capacity 1069KB h1
capacity 1671KB h2
capacity 528KB h3
repeat 36
create s0 g1.$ sighting status=seen detail*200=~40
wait 2s
end
create h0 r0 sighting name=Mei_Lin status=missing text=~11673
create h2 r3 roster guest/0=Tomas_Berg text=~9163
flip s0 835ms
repeat 21
create h1 g21.$ sighting status=seen text=~30000
end
wait 14253s
wipe s0 1829417ms
lose h2
move h0 
edit h0 r3 -guest/0
heal
