# Both firm copies are wiped, and the keeper's is of a write from before it came.
camp c0 s0
camp c2 h4
camp c2 h5
alone t0
existing h4 r0 person name=Ana_Ruiz status=missing text=~93
wipe t0 1s
wipe s0 1s
heal
