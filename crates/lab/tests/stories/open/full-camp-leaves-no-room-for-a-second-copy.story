# fails: "expect s0 whole ana"
# Even compressed, the earlier texts leave no room for a second copy of the last one.
seed 2
camp island h0 h1 h2 h3
capacity 1MB h0 h1 h2 h3
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 105
create h0 a$ sighting text=~3000
create h1 b$ sighting text=~3000
create h2 c$ sighting text=~3000
create h3 d$ sighting text=~1000
wait 1m
end
create h3 ana sighting name=Ana_Ruiz text=~20000
wait 10m
expect h3 whole ana
lose h3
heal
expect s0 finds Ana Ruiz
expect s0 whole ana
