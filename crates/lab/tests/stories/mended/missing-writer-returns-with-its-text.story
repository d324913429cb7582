# A neighbour hands over the summaries of a phone that has left a full camp. The phone comes back with their text.
# No neighbour has room for that text.
camp island h0 h1 h2 h3
capacity 1MB h0 h1 h2 h3
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 100
create h0 a$ sighting text=~3000
create h1 b$ sighting text=~3000
create h2 c$ sighting text=~3000
create h3 d$ sighting text=~1000
wait 1m
end
create h3 ana sighting name=Ana_Ruiz text=~20000
wait 10m
expect h3 whole ana
crash h3 20h
repeat 4
pass t0 island
pass t0 a
wait 3h
end
expect s0 finds Ana Ruiz
expect s0 partial ana
heal
expect s0 whole ana
expect h3 lasting ana
