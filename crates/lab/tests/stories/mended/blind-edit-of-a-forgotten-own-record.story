# A wiped handheld, whose client has no token, edits a record that its earlier disk made, and has no copy of it.
latency 47746us
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
alone t0
capacity 668KB h3
existing h1 r0 person name=Omar_Haddad status=missing text=~12503
existing h0 r1 supply quantity=1000 text=~2136
existing h3 r3 sighting name=Kofi_Mensah status=missing text=~19348
move h2 c0
wipe h3 702ms
read s0 r3
lose s1
edit h3 r1 text=~11193 round=11
create h3 r5 supply quantity=1000 text=~1528
edit h3 r1 text=~27732 round=12
meet t0 c0 30000ms 7500000B
edit s0 r0 status=seen_17
wait 5038s
repeat 6
create h3 g19.$ sighting status=seen text=~30000
wait 2s
end
edit h3 r5 text=~3082 round=20
meet t0 c1 30000ms 7500000B
edit h3 r0 notes=~18803 status=noted_24
wait 1172344us
create h3 r7 supply quantity=1000
wait 60825us
edit h3 r3 text=~3866 round=25
search h3 Tomas Berg
wait 5815649us
create h3 r9 sighting name=Ana_Ruiz status=missing about=r3 text=~17237
