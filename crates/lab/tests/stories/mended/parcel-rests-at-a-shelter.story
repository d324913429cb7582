# A bundle moves on from a shelter that did not write it.
seed 52  # TwoLosses
latency 20474us
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c2 s2
camp c2 s3
camp c2 h7
camp c2 h8
alone t0
wait 3222327us
create h0 r0 person name=Omar_Haddad status=missing text=~221
create h1 r1 person name=Tomas_Berg status=missing text=~424
create h7 r2 roster guest/0=Mei_Lin
wait 82304us
power s2 4181001ms
truncate s3 63ms
create h7 r3 supply quantity=1000 text=~1113
wait 11535564us
create h7 r4 roster guest/0=Mei_Lin text=~201
wait 6150981us
move h8 c0
wait 1949s
meet t0 c0 30000ms 7500000B
edit h2 r1 status=seen_5
create h3 r6 sighting name=Ivana_Horvat status=missing about=r0 text=~173
meet t0 c1 2468ms 3570B
wait 664612us
flip t0 6863173ms
meet c2 c0 2063ms 17172B
wait 9h
heal
