# A phone in a full camp loses its disk, and rejoins under the same number. The neighbour that has the second copies of its
# writes must not go on leaving them to it.
camp island h0 h1 h2 h3
capacity 1MB h0 h1 h2 h3
camp a s0
camp b s1
camp c s2
alone t0 t1
wait 1m
repeat 90
create h0 a$ sighting text=~3000
create h1 b$ sighting text=~3000
create h2 c$ sighting text=~3000
create h3 d$ sighting text=~1000
wait 1m
end
create h3 ana sighting name=Ana_Ruiz text=~20000
wait 10m
expect h3 whole ana
wipe h3 1m
repeat 4
pass t1 island
wait 2h
end
lose t1
heal
expect s0 finds Ana Ruiz
