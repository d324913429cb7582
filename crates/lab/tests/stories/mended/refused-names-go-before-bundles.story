# A camp's phones are full, so its hub has refused some sightings. The first pass has no room for them after the bundles.
camp hill h0 h1 h2 h3 h4 h5 h6 h7
capacity 1MB h0 h1 h2 h3 h4 h5 h6 h7
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
repeat 18
create h0 r0.$ sighting text=~10000
create h1 r1.$ sighting text=~10000
create h2 r2.$ sighting text=~10000
create h3 r3.$ sighting text=~10000
create h4 r4.$ sighting text=~10000
create h5 r5.$ sighting text=~10000
create h6 r6.$ sighting text=~10000
create h7 r7.$ sighting text=~10000
wait 1m
end
create h5 ana sighting name=Ana_Ruiz text=~10000
create h6 mei sighting name=Mei_Lin text=~10000
create h7 omar sighting name=Omar_Haddad text=~10000
wait 10m
meet t0 hill 30s 200KB
wait 2m
pass t0 a
expect s0 finds Ana Ruiz
expect s0 finds Mei Lin
expect s0 finds Omar Haddad
heal
