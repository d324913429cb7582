# Passes have room for summaries only, so no body becomes safe. A camp with no laptop must still be able to let
# old segments go, or it fills with them and can pledge nothing of its own.
camp c0 s0
camp c1 s1
camp c2 s2
camp c3 h0 h1 h2
alone t0
capacity 250KB h0 h1 h2
wait 1m
repeat 50
  create s0 r$ sighting name=Ana_Ruiz detail*200=~40 text=~30000
  create s1 p$ supply item=rice
  create s2 q$ supply item=soap
  wait 1m
  meet t0 c0 30s 20KB
  wait 1m
  meet t0 c1 30s 20KB
  wait 1m
  meet t0 c2 30s 20KB
  wait 1m
  meet t0 c3 30s 20KB
  wait 1m
end
create h1 own sighting name=Mei_Lin text=~500
wait 1m
meet t0 c3 30s 20KB
wait 1m
meet t0 c1 30s 20KB
wait 1m
meet t0 c3 30s 20KB
wait 1m
expect h1 custodied own
heal
