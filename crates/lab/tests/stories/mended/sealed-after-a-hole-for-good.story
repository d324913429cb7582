# A hub places writes after a hole that only a revoked drone could fill, and their writer drowns.
camp c0 s0
camp c0 h0
camp c1 h2
alone t0
alone d0
capacity 527KB h2
wait 87s
repeat 29
create h2 g6.$ sighting status=seen text=~30000
wait 2s
end
create h2 r2 person name=Ana_Ruiz status=missing text=~3644
create h2 r3 supply quantity=1000 text=~14030
meet d0 c1 30000ms 7500000B
wait 1907s
move h0 c1
wait 2605102us
wait 3s
repeat 8
wait 2s
end
wait 5611243us
wait 6732033us
wait 1431248us
revoke s0 d0
wait 20769501us
lose h2
heal
