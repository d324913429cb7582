# A flood takes a whole camp after its writes are lasting.
camp north s0 h0 h1 h2
camp south s1 h3 h4
camp east s2 h5 h6
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz status=alive text=~2000
edit h1 r0 status=injured notes=~500
wait 5m
repeat 3
  pass t0 north
  pass t0 south
  pass t0 east
end
expect h0 lasting r0
lose s0
lose h0
lose h1
lose h2
heal
expect s1 whole r0
expect s2 finds Ana Ruiz
