# A keeper's loose entry reaches its wiped hub as a segment, and the body must follow.
latency 1504us
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone d0
create h1 r0 roster guest/0=Mei_Lin text=~271
wait 115s
meet d0 c0 30000ms 7500000B
wait 2443us
edit h0 r0 -guest/2
wait 14739us
wait 1312us
wipe s0 1s
heal
