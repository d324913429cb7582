# t0's passes of the far shelter have room for summaries alone. Its passes of a camp with no laptop, which t1 also serves, have room.
camp near s0 h0 h1
camp next s1
camp far s2
camp middle h2 h3 h4
alone t0 t1
wait 1m
repeat 4
pass t0 far
pass t1 far
pass t1 middle
pass t0 middle
wait 3h
end
create h0 last sighting name=Ana_Ruiz text=~30000
repeat 24
pass t0 near
pass t0 next
meet t0 far 30s 2KB
wait 2m
pass t0 middle
pass t1 middle
pass t1 far
wait 3h
end
expect h0 lasting last
