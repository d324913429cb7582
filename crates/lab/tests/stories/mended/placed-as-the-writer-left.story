# A writer leaves before it hears its write's place.
latency 505us
camp c0 s0
camp c0 h0
camp c1 h8
alone t0
wait 35089ms
create s0 r6 supply quantity=1000 text=~139
wait 58636us
edit h0 r6 quantity=19000
wait 6749us
move h0 c1
heal
