# An edit replaced a handheld's own body, which pinned its cache. The place was lost, and the edit was not.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c2 h3
alone d0
capacity 1266KB h0
capacity 616KB h1
existing h0 r0 roster guest/0=Kofi_Mensah text=~19013
existing h1 r2 roster guest/0=Omar_Haddad text=~2483
existing s1 r3 supply quantity=1000 text=~1645
edit h3 r2 text=~22145 round=5
meet d0 c2 30000ms 7500000B
repeat 30
create h0 g9.$ sighting status=seen text=~30000
wait 2s
end
edit s0 r3 quantity+=493
create h1 r6 sighting name=Mei_Lin status=missing about=r0
create h1 r8 roster guest/0=Omar_Haddad text=~1696
meet d0 c0 30000ms 7500000B
repeat 12
create h1 g13.$ sighting status=seen detail*200=~40
wait 2s
end
create h1 r13 supply quantity=1000
edit h1 r0 guest/0=Tomas_Berg
edit s1 r0 guest/0=Tomas_Berg
wait 1s
wipe s0 250340ms
heal
create s0 r20 person name=Ivana_Horvat
wait 1m
expect h1 finds Ivana Horvat
heal
