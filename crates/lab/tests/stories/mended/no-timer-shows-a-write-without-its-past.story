# The correction drowns. The edit that depends on it is held back, visibly, however long that lasts.
camp north s0 h0 h1 h2
camp south s1 h3
alone t0
wait 1m
create s0 ana person name=Ana_Ruiz status=dead place=Mill
wait 1m
pass t0 north
pass t0 south
expect s1 holds-nothing-back
edit s0 ana status=alive
wait 10s
read h2 ana
wait 10s
lose s0
lose h0
lose h1
edit h2 ana place=School
declare-lost s1 s0
declare-lost s1 h0
declare-lost s1 h1
repeat 80
pass t0 south
pass t0 north
wait 3h
end
expect s1 shows ana place Mill
expect s1 holds-back
expect h3 holds-back
expect h2 shows ana place School
