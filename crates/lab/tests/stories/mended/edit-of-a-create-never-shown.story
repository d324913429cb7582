# An edit is made to a copy that was never shown, and that record's create is then lost.
ragged
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
alone t0
capacity 408KB h1
repeat 21
create h1 g1.$ sighting status=seen detail*200=~40
wait 2s
end
create s0 r0 supply quantity=1000 text=~13959
create h0 r1 roster guest/0=Kofi_Mensah text=~2609
wait 1073044us
lose h0
wait 1s
wipe s0 45ms
wait 686913us
edit h2 r0 quantity+=-308
wait 1686288us
edit h2 r1 guest/1=Ana_Ruiz
create h2 r3 roster guest/0=Mei_Lin text=~14814
create h2 r4 roster guest/0=Tomas_Berg text=~29643
wait 1s
wait 2s
read h2 r0
wait 1s
truncate h2 3233ms
heal
