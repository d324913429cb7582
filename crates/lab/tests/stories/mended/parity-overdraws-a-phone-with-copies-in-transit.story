# A new parity stripe overdrew the disk. A few bytes in transit made it seem to have room, so the stripe stayed, and the phone stopped.
camp c0 s0
camp c0 h3
camp c0 h4
camp c1 h6
alone t0
alone d0
capacity 417KB h6
existing h3 r0 supply quantity=1000 text=~2453
existing s0 r3 sighting name=Ana_Ruiz status=missing text=~11205
wait 2s
repeat 17
create h6 g16.$ sighting status=seen text=~30000
wait 2s
end
edit h6 r0 text=~1858 round=17
meet t0 c1 30000ms 7500000B
move d0 c0
create h4 r14 roster guest/0=Omar_Haddad text=~4379
meet c1 c0 30000ms 7500000B
repeat 27
create h6 g35.$ sighting status=seen text=~30000
wait 2s
end
