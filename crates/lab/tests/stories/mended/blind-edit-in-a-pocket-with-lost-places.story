# A full handheld's cache has places that only the laptop had. The laptop is wiped, and the handheld edits a record that it never saw.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
alone t0
capacity 938KB h0
capacity 619KB h1
capacity 473KB h2
capacity 669KB h3
existing h1 r0 person name=Omar_Haddad status=missing text=~3864
existing h0 r1 roster guest/0=Tomas_Berg text=~24424
existing h1 r3 sighting name=Mei_Lin status=missing text=~24796
repeat 23
create h0 g1.$ sighting status=seen detail*200=~40
end
repeat 14
create s0 g8.$ sighting status=seen text=~30000
wait 2s
end
repeat 8
create h3 g10.$ sighting status=seen detail*200=~40
end
wait 277576us
edit s0 r0 text=~2215 round=16
fetch h1 r3
wait 2632141us
wipe s0 1s
edit h1 r1 guest/2=Mei_Lin
heal
