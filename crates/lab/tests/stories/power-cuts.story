# The power goes just after each write, at the writer and at its laptop, and at a truck in the middle of a pass.
camp north s0 h0 h1 h2
camp south s1 h3 h4
alone t0
wait 1m
create h0 r9 supply quantity=0
repeat 5
  wait 1m
  create h0 r$ sighting name=Ana_Ruiz text=~20000
  edit h1 r9 quantity+=1$
  wait $1ms
  power h0 1s
  power s0 2s
  wait 1m
  meet t0 north 30s 7.5MB
  wait $5ms
  power t0 1m
end
heal
repeat 5
  expect s1 whole r$
end
