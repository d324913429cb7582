# A camp's phones are full, so its hub has refused three sightings. The first pass has no room for them after the bundles.
camp hill h0 h1 h2 h3 h4 h5 h6 h7
capacity 500KB h0 h1 h2 h3 h4 h5 h6 h7
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 30
create h0 a$ sighting text=~10000
create h1 b$ sighting text=~10000
create h2 c$ sighting text=~10000
create h3 d$ sighting text=~10000
wait 10s
end
create h5 ana sighting name=Ana_Ruiz text=~10000
create h6 mei sighting name=Mei_Lin text=~10000
create h7 omar sighting name=Omar_Haddad text=~10000
wait 10m
meet t0 hill 30s 400KB
wait 2m
pass t0 a
expect s0 finds Ana Ruiz
expect s0 finds Mei Lin
expect s0 finds Omar Haddad
heal
