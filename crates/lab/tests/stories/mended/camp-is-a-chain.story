# Each device hears only its neighbours, and the truck only the last phone. All six hops share one radio.
camp north s0 h0 h1 h2 h3 h4 h5
camp south s1 h6 h7
alone t0
apart s0 h1 h2 h3 h4 h5
apart h0 h2 h3 h4 h5
apart h1 h3 h4 h5
apart h2 h4 h5
apart h3 h5
apart t0 s0 h0 h1 h2 h3 h4
wait 2m
create h5 r0 sighting name=Ana_Ruiz text=~2000
create h6 r1 sighting name=Mei_Lin text=~2000
repeat 40
  create s0 g$ sighting status=seen text=~20000
  wait 500ms
end
expect h5 custodied r0
pass t0 south
pass t0 north
pass t0 south
expect s0 whole r1
expect s1 whole r0
expect s1 whole g39
crash h2 1m
wait 10s
create h4 r2 sighting name=Omar_Haddad text=~2000
wait 4m
expect h4 custodied r2
heal
