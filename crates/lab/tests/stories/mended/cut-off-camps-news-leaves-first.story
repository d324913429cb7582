# A camp has been cut off, and a truck's pass has room for its backlog or for the valley's, but not for both.
camp hill h0 h1 h2
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 4500
create h0 own$ sighting name=~12
create s0 other$ sighting name=~12
end
wait 5m
create h0 ana sighting name=Ana_Ruiz
wait 1m
pass t0 a
meet t0 hill 30s 50KB
wait 2m
pass t0 a
expect s0 finds Ana Ruiz
heal
