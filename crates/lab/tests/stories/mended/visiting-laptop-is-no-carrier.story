# A laptop from another camp takes a copy of a write. Trucks must still be given it, since that laptop goes no further.
camp north s0 h0 h1 h2
camp south s1
camp east s2
alone t0
wait 1m
pass t0 east
wait 2h
repeat 3
pass s1 east
wait 1h
end
create h2 r0 sighting name=Ana_Ruiz text=~600
wait 10s
meet s1 north 60s 7.5MB
wait 5m
repeat 2
pass t0 north
pass t0 east
end
pass t0 north
expect h2 lasting r0
