# The laptop loses power with the only copy of a bundle, which it has given a receipt for.
latency 29848us
camp c1 s1
camp c1 h2
camp c1 h3
camp c3 h14
alone t0
alone d0
create h14 r0 person name=Ana_Ruiz status=missing text=~804
move d0 c1
wait 588s
edit h2 r0 text=~515 round=23
power h3 44ms
wait 760199us
power s1 471975ms
heal
