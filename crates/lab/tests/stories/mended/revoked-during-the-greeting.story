# A handheld hears that a hub is revoked while it is still greeting that hub. The link must end.
latency 1821us
radio 30KB
camp c0 s0
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 s1
camp c1 h6
camp c2 s2
camp c3 s4
camp c3 h9
alone t0
existing h6 r1 sighting name=Ivana_Horvat status=missing text=~2575
create h5 r2 person name=Ivana_Horvat status=missing text=~6142
create h9 r4 sighting name=Ana_Ruiz status=missing about=r2 text=~13944
wait 67s
revoke s0 s1
wait 26648us
move h4 c1
wait 5650s
meet t0 c1 30000ms 7500000B
edit h4 r4 status=seen_25
wait 1s
flip h4 310ms
heal
