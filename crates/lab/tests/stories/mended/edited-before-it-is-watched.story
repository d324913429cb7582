# A record is edited elsewhere before its create, or the request to watch it, has reached the creator's hub.
seed 97067917
careful
latency 91614us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c1 h7
camp c2 s1
camp c2 h8
camp c3 s2
camp c3 h9
camp c3 h10
alone t0
existing h6 r0 roster guest/0=Ana_Ruiz
wait 2673ms
read h8 r0
wait 269s
create h8 r9 sighting name=Mei_Lin status=missing about=r0 text=~314
list h8 supply
create h8 r10 supply quantity=1000
wait 53136us
edit s1 r10 quantity+=-207
edit s1 r0 guest/2=Ivana_Horvat
heal
