# A shelter's report had the best 20 matches for a name, so the first of 30 namesakes never came back.
camp north h0 h1 h2
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 1MB h0 h1 h2
wait 1m
repeat 30
create s0 r$ sighting name=John_Smith status=alive
end
heal
wait 3h
repeat 2500
create s0 other$ sighting name=~20 status=alive
end
heal
expect h2 unavailable r0
send-out h2 John Smith
heal
expect h2 whole r0
