# Folding bulky summaries into the index must not fill the disk.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
alone d0
capacity 842KB h3
existing h1 r1 roster guest/0=Mei_Lin text=~5855
wait 92364ms
create s0 r2 roster guest/0=Kofi_Mensah text=~3951
create h3 r5 roster guest/0=Ivana_Horvat
meet d0 c1 1046ms 379411B
create h2 r6 roster guest/0=Ana_Ruiz text=~7167
create h4 r7 person name=Omar_Haddad status=missing text=~16406
create s0 r9 person name=Kofi_Mensah status=missing text=~4468
wait 1693s
edit h3 r2 text=~7522 round=17
edit h3 r5 guest/0=Ana_Ruiz
submit h3 1
create h4 r12 sighting name=Tomas_Berg status=missing about=r9 text=~13953
repeat 17
create h3 g20.$ sighting status=seen detail*200=~40
wait 2s
end
create h3 r13 supply quantity=1000 text=~27575
