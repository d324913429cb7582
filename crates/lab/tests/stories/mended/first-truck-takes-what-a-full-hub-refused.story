# A camp's phones are full, so its hub has refused a sighting. The first truck to pass must take it.
camp hill h0 h1 h2
capacity 500KB h0 h1 h2
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 8
create h0 a$ sighting text=~20000
create h1 b$ sighting text=~20000
create h2 c$ sighting text=~20000
wait 10s
end
create h0 ana sighting name=Ana_Ruiz text=~20000
create h1 mei sighting name=Mei_Lin text=~20000
create h2 omar sighting name=Omar_Haddad text=~20000
wait 10m
pass t0 hill
pass t0 a
expect s0 whole ana
expect s0 whole mei
expect s0 whole omar
