# A repaired phone's writes are held back for creates that are gone. Once it carries on, the shelter must show them.
camp c2 h4
camp c3 s2
camp c4 h6
camp c4 h7
alone t0
create h4 r0 sighting name=Mei_Lin status=missing
create h7 r1 roster guest/0=Ana_Ruiz text=~2560
create h7 r2 sighting name=Mei_Lin status=missing about=r0 text=~4666
wait 6899s
edit h6 r2 name=Ivana_Horvat
wait 1s
truncate h6 172ms
wait 1s
wipe h7 258566ms
wait 4481460us
edit h6 r1 -guest/0
wait 2m
create h6 r3 supply item=rice quantity=50 text=~900
wait 10s
edit h6 r3 quantity+=-20
heal
expect s2 unavailable r1
expect s2 unavailable r3
carry-on h6
heal
expect s2 partial r1
expect s2 whole r3
expect s2 shows r3 quantity 30
