# A small phone is the only link between two shelters, and can never let go of what it has pledged.
camp a s0 h0 h1 h2
camp b s1 h3 h4
capacity 1MB h2
wait 1m
repeat 9
create s0 a$ sighting text=~10000
create s0 b$ sighting text=~10000
create s0 c$ sighting text=~10000
create s0 d$ sighting text=~10000
create s0 e$ sighting text=~10000
create s0 f$ sighting text=~10000
create s0 g$ sighting text=~10000
create s0 h$ sighting text=~10000
create s0 i$ sighting text=~10000
create s0 j$ sighting text=~10000
create s0 k$ sighting text=~10000
create s0 l$ sighting text=~10000
wait 1h
move h2 b
wait 11h
move h2 a
wait 12h
end
create s0 last sighting name=Ana_Ruiz text=~10000
repeat 20
wait 12h
move h2 b
wait 12h
move h2 a
end
expect s1 finds Ana Ruiz
expect s1 whole last
expect s0 lasting last
