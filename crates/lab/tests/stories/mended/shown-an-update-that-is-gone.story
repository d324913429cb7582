# A handheld has shown an update that no disk has. Its other records must not stand still for that.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
alone d0
capacity 746KB h0
repeat 35
create h0 g1.$ sighting status=seen detail*200=~40
wait 2s
end
move h1 c1
create s0 r2 person name=Tomas_Berg status=missing text=~16342
create h0 r3 supply quantity=1000
wait 280129us
edit h0 r2 status=seen_6
wait 435164us
wipe s0 1s
edit h2 r3 quantity+=332
heal
