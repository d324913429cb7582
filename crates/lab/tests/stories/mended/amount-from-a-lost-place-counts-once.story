# Written by hand. A cache has an amount from a place that is lost, and the amount is placed again. It counts once.
camp north s0 h0
camp south s1 h1 h2 h3 h4
alone t0
wait 1m
create h3 r0 supply quantity=1000
wait 5s
pass t0 south
pass t0 north
edit h4 r0 quantity+=7
wait 5s
create s1 r1 person name=Ana_Ruiz
wait 5s
read h3 r1
wait 5s
lose s1
lose h1
lose h2
edit h0 r0 quantity+=30
heal
