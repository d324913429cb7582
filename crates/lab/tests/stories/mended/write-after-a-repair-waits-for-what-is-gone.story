# From hostile world 882299. Two losses take the creates that h6 has shown, and its write in a new session must be held back.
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
heal
expect s2 unavailable r1
