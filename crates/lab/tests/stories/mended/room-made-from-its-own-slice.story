# Making room for a bundle lets go of the segment that it belongs to.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c1 s1
camp c2 s2
camp c2 h5
alone t0
alone d0
capacity 794KB h0
capacity 786KB h1
capacity 502KB h3
create h0 r0 supply quantity=1000 text=~8496
create h5 r1 supply quantity=1000 text=~2851
move h5 c1
move d0 c0
meet t0 c2 4093ms 704B
wait 1951288us
create s2 r2 supply quantity=1000 text=~2424
move h0 c2
meet t0 c0 6893ms 236830B
fetch h3 r2
repeat 29
create s2 g6.$ sighting status=seen text=~30000
wait 2s
end
meet s2 c1 5726ms 34079B
create h3 r3 person name=Mei_Lin status=missing text=~5189
create s1 r4 roster guest/0=Ivana_Horvat text=~1547
edit h5 r0 text=~24754 round=10
create s2 r5 supply quantity=1000 text=~3178
wait 27298207us
edit h1 r0 quantity+=-217
meet s0 c1 30000ms 7500000B
wait 4s
power h2 5000950ms
wait 377952us
create h1 r8 sighting name=Omar_Haddad status=missing about=r1 text=~7020
fetch h1 r0
edit h1 r2 quantity+=50
wait 835669us
wait 6s
repeat 10
create h3 g28.$ sighting status=seen detail*200=~40
wait 2s
end
wait 1759559us
move h1 c2
