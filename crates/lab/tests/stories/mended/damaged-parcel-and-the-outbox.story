# A shelter reads its own bundle before it counts on that, and lets the outbox's copy go.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
wait 950s
create s1 r0 sighting name=Ivana_Horvat status=missing text=~387
meet c0 c1 30000ms 7500000B
wait 572565us
power s1 407290ms
wait 6392129us
meet t0 c1 30000ms 7500000B
flip s1 5802672ms
heal
