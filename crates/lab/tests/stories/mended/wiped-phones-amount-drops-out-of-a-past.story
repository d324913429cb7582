# The count named only h0's writers from before its wipe, so h1's past lacked the last hand-out, and h1 went back on it.
camp north s0 h0 h1 h2 h3
camp south s1
alone t0
wait 1m
create s0 r0 supply quantity=1000
wait 10s
repeat 13
edit h0 r0 quantity+=-1
wait 10s
crash h0 1s
wait 30s
end
pass t0 north
pass t0 south
move h0
wipe h0 1s
wait 1m
edit h0 r0 quantity+=-100
move h0 north
wait 2m
expect h1 shows r0 quantity 887
move h1 south
wait 1m
edit h1 r0 quantity=880
wait 4m
read h1 r0
read s1 r0
heal
expect s1 shows r0 quantity 880
