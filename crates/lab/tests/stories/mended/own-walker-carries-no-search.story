# A camp's only link is one of its own phones, and its hub has let go of the record that is fetched.
camp north s0
camp middle s1
camp south s2
camp island h0 h1 h2
capacity 1MB h0 h1
alone t0
wait 1m
move h2
create s0 ana person name=Ana_Ruiz
wait 2h
repeat 150
create s0 r$ roster guest/*100=~30
wait 1s
end
repeat 3
pass t0 north
pass t0 middle
pass t0 south
pass t0 island
end
wait 1h
expect h0 unavailable ana
fetch h0 ana
repeat 4
move h2 island
wait 1h
move h2 north
wait 6h
end
move h2 island
wait 1h
expect h0 whole ana
