# A full handheld is repaired, and has no room to fetch the segment that its intact ones follow.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
alone t0
capacity 745KB h0
capacity 542KB h1
capacity 862KB h2
repeat 13
create h1 g1.$ sighting status=seen detail*200=~40
wait 2s
end
wipe s0 1s
wipe h1 10492ms
wait 1s
meet c0 c1 30000ms 7500000B
wait 2352us
create s0 r0 sighting name=Tomas_Berg status=missing text=~20914
edit h2 r0 status=seen_2
create h2 r1 person name=Kofi_Mensah status=missing
create h2 r2 roster guest/0=Kofi_Mensah text=~3580
wait 8690us
edit h2 r1 notes=~8123 status=noted_5
create h0 r3 person name=Mei_Lin status=missing text=~9849
create h2 r4 roster guest/0=Kofi_Mensah text=~1890
create h0 r5 roster guest/0=Ana_Ruiz text=~5135
wait 22s
repeat 35
create s0 g7.$ sighting status=seen text=~30000
wait 2s
end
create h2 r6 supply quantity=1000 text=~13346
move h0 c1
edit h2 r0 notes=~10473 status=noted_10
repeat 5
create h1 g11.$ sighting status=seen text=~30000
wait 2s
end
truncate h1 193272ms
heal
