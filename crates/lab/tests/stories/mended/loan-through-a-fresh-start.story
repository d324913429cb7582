# A lone handheld's cache starts afresh from its own log. What it has just read must stay readable.
latency 34837us
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
create h0 r0 roster guest/0=Tomas_Berg text=~978
create h1 r1 sighting name=Ivana_Horvat status=missing about=r0 text=~366
read h2 r1
create s0 r3 person name=Tomas_Berg status=missing text=~319
wait 697s
power h1 29ms
wait 197s
edit h0 r3 status=seen_14
power h2 227ms
wait 1498775us
edit h2 r0 guest/0=Mei_Lin
move h2 
wait 4144s
move h2 c0
wait 127915us
edit h2 r1 status=seen_21
