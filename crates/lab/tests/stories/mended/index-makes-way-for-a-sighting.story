# A full phone that was once a keeper gives up its index of other people's records before it refuses a sighting.
camp island h0 h1 h2
capacity 1MB h0 h1 h2
camp a s0
camp b s1
camp c s2
wait 1m
repeat 40
create h0 a$ roster guest/*50=~24
wait 1m
end
move h2
repeat 115
create h2 b$ sighting text=~4000
wait 1m
end
create h2 last sighting name=Ana_Ruiz text=~4000
wait 10s
expect h2 whole last
