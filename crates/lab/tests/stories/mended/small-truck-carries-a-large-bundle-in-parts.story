# With two shelters, the only truck is full for good. A bundle that is larger than its room for transit goes in parts.
camp a s0 h3 h4
camp b s1
camp island h0 h1 h2
alone t0
capacity 1MB t0
wait 1m
repeat 100
create s0 old$ sighting text=~12000
pass t0 a
pass t0 b
end
repeat 40
create h0 new$ sighting name=Ana_Ruiz text=~3000
end
repeat 10
pass t0 island
pass t0 a
pass t0 b
wait 24h
end
repeat 40
expect s0 whole new$
end
