# One write is loose in two streams of one log, and both must be sealed.
latency 71435us
camp c0 s0
camp c0 h0
camp c1 h4
alone t0
existing h4 r0 supply quantity=1000 text=~105
create h4 r2 supply quantity=1000
meet t0 c1 30000ms 7500000B
wait 3026823us
meet t0 c0 30000ms 7500000B
wait 800405us
release h0 r2
wait 121988us
wait 74723us
create h0 r12 roster guest/0=Ana_Ruiz text=~75
wait 41266us
wait 26152us
wait 84974us
move h0 c1
heal
