# The third holder has a hole, which a laptop, a truck and another handheld all have.
seed 1043517  # TwoLosses
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
alone t0
capacity 438KB h0
capacity 964KB h1
capacity 1407KB h2
capacity 521KB h3
capacity 723KB h4
repeat 28
create h2 g1.$ sighting status=seen text=~30000
wait 2s
end
create h4 r0 person name=Omar_Haddad status=missing text=~16133
create h0 r1 sighting name=Kofi_Mensah status=missing about=r0 text=~5183
create h4 r2 person name=Ivana_Horvat status=missing text=~20583
create s0 r4 roster guest/0=Kofi_Mensah text=~5412
repeat 25
create h1 g12.$ sighting status=seen detail*200=~40
end
create s0 r5 sighting name=Tomas_Berg status=missing about=r2 text=~14244
move h4 c0
wait 4821s
repeat 32
create s0 g41.$ sighting status=seen text=~30000
wait 2s
end
edit h1 r1 name=Kofi_Mensah
wait 25061176us
submit s0 0
heal
