# A floor has an edit, and not its record's create. A keeper that goes on from it must not take the create for the whole record.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 s1
camp c2 h7
camp c3 h8
camp c4 h9
camp c4 h10
camp c4 h11
alone t0
capacity 1207KB h9
capacity 667KB h10
capacity 1825KB h11
existing h8 r1 supply quantity=1000 text=~2062
repeat 26
create h11 g1.$ sighting status=seen text=~30000
wait 2s
end
create h5 r4 supply quantity=1000 text=~21756
wait 1766s
repeat 31
create h9 g15.$ sighting status=seen detail*200=~40
end
edit h9 r4 quantity+=442
meet t0 c4 30000ms 7500000B
wait 1894186us
wait 559482us
wait 817719us
meet t0 c0 30000ms 7500000B
meet c4 c0 30000ms 7500000B
pause s0 29ms
heal
