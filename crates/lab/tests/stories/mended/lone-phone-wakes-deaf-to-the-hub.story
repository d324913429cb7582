# A phone that was its own hub hangs, is carried into a camp whose laptop it cannot hear, and writes when it wakes.
camp north s0 h0 h1
camp south h2
deaf h2 s0
wait 1m
hang h2 2010s
move h2 north
wait 2019s
create h2 r0 sighting name=Ana_Ruiz status=seen
wait 20m
