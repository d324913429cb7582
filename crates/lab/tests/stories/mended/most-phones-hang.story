# Fourteen phones are suspended with their links open. The three that run are the hub's last choice as keepers.
camp north s0 h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16
camp south s1
wait 1m
repeat 14
  hang h$ 1h
end
wait 1s
create s0 r0 sighting name=Mei_Lin
create h16 r1 sighting name=Ana_Ruiz text=~500
wait 2m
expect h16 custodied r1
expect h16 finds Mei Lin
