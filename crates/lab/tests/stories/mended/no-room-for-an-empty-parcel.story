# The third holder of a write with no body has no room for the empty bundle that it would pledge.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
alone t0
capacity 878KB h0
capacity 409KB h1
capacity 1765KB h2
create h1 r0 supply quantity=1000 text=~25318
create h0 r1 person name=Omar_Haddad status=missing text=~17467
wait 1495s
meet t0 c0 2182ms 27983B
edit h0 r0 quantity+=343
wait 2761s
edit h0 r0 quantity=5000
wait 402640us
create h2 r2 person name=Mei_Lin status=missing
fetch h2 r1
edit h2 r0 text=~10082 round=6
meet t0 c1 5394ms 387549B
wait 8450us
create h2 r3 roster guest/0=Mei_Lin text=~13437
meet t0 c0 1349ms 262B
wait 19798us
edit h2 r2 notes=~12119 status=noted_7
edit h1 r1 -text
wait 84s
repeat 28
create h2 g12.$ sighting status=seen text=~30000
wait 2s
end
meet c0 c1 30000ms 7500000B
create h2 r4 sighting name=Tomas_Berg status=missing about=r0 text=~10548
edit h2 r4 status=seen_13
submit h2 1
edit h2 r0 quantity+=-452
wait 256s
edit h0 r1 -text
wait 21651us
create s0 r5 sighting name=Tomas_Berg status=missing about=r1 text=~10084
edit h2 r1 status=seen_16
create h2 r6 supply quantity=1000 text=~12366
wait 6853s
repeat 18
create s0 g17.$ sighting status=seen detail*200=~40
wait 2s
end
create h2 r8 sighting name=Ana_Ruiz status=missing about=r3 text=~17658
meet t0 c1 30000ms 7500000B
move h1 c1
wait 40s
edit h1 r8 notes=~2337 status=noted_27
create h2 r14 supply quantity=1000 text=~29935
meet t0 c1 30000ms 7500000B
edit h2 r1 text=~8638 round=33
heal
