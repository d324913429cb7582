# The text of a record that had been sent for was a spare copy like any other, and went when the next news came.
camp north h0 h1 h2
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 1MB h0 h1 h2
wait 1m
create s0 r0 sighting name=John_Smith status=alive text=~2000
heal
wait 3h
repeat 2500
create s0 other$ sighting name=~20 status=alive
end
heal
expect h2 unavailable r0
fetch h2 r0
repeat 2
pass t0 north
pass t0 south
end
pass t0 north
pass t0 south
pass t0 north
wait 3h
repeat 2500
create s0 later$ sighting name=~20 status=alive
end
pass t0 south
pass t0 north
wait 10m
expect h2 whole r0
