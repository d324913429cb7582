# Making room for a report let go of the edits that were to bring it up to date.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c1 h4
camp c1 h5
camp c2 s1
camp c2 h6
camp c2 h7
camp c2 h8
alone t0
capacity 823KB h2
capacity 820KB h5
capacity 527KB h8
existing h8 r0 supply quantity=1000 text=~2025
wait 1246ms
wait 2s
wait 2112834us
create h7 r2 sighting name=Omar_Haddad status=missing about=r0 text=~4293
move h4 c2
repeat 22
create h5 g7.$ sighting status=seen detail*200=~40
end
meet t0 c1 30000ms 7500000B
wait 14866s
move h2 c1
meet t0 c0 30000ms 7500000B
create h2 r10 sighting name=Ivana_Horvat status=missing about=r0 text=~3528
move h7 c0
wait 585s
meet t0 c2 594ms 535264B
pause h6 1250ms
wait 1477362us
wait 1107935us
move h8 c1
edit h8 r0 text=~3763 round=33
heal
