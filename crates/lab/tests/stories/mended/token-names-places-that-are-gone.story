# A wiped shelter's token names places that are gone. The updates have others now.
latency 106us
camp c0 s0
camp c0 h0
camp c0 h1
camp c2 h4
camp c4 s4
alone t0
move h0 c4
create s0 r0 roster guest/0=Mei_Lin text=~254
edit s0 r0 text=~641 round=1
edit h1 r0 -guest/1
wait 15448490us
edit h1 r0 -guest/2
wait 4840us
move h1 c2
wait 2080179us
wipe s0 1s
heal
