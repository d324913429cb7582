# Two trucks bring the same text. The first stalls while it is sending, and the second must finish in the same contact.
camp north s0 h0 h1
camp south s1
camp east s2
alone t0 t1
wait 1m
pass t0 south
pass t1 south
repeat 80
create s0 r$ sighting text=~30000
end
wait 5m
pass t0 north
wait 9h
pass t1 north
meet t0 south 5m 75MB
wait 2s
meet t1 south 5m 75MB
wait 2s
hang t0 1h
wait 2m
repeat 80
expect s1 whole r$
end
