# The last copy of a body is a stray on a repaired handheld, which is no longer a keeper and has an empty log.
seed 5013460
latency 25279us
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c1 h7
alone t0
existing h7 r0 person name=Tomas_Berg status=missing text=~1717
existing h5 r1 sighting name=Mei_Lin status=missing text=~4103
existing h5 r2 supply quantity=1000
existing s0 r3 supply quantity=1000 text=~3179
wait 1320ms
create h3 r4 supply quantity=1000 text=~11063
meet t0 c1 4447ms 434B
create h6 r5 person name=Omar_Haddad status=missing text=~3714
edit h2 r4 quantity+=300
meet t0 c1 30000ms 7500000B
create h7 r6 roster guest/0=Ivana_Horvat text=~2680
wait 553s
edit h7 r2 quantity+=-62
edit h3 r0 status=seen_3
read h4 r0
wait 1s
flip h4 8744593ms
wipe s0 1s
wipe t0 1s
wait 9h
heal
