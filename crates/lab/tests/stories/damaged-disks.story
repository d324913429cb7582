# Flipped bits and truncated files are never served or passed on, and are repaired from other holders.
camp north s0 h0 h1 h2
camp south s1 h3 h4
camp east s2 h5 h6
alone t0
wait 1m
repeat 7
  create h$ r$ sighting name=Ana_Ruiz status=seen_$ text=~3000
  wait 10s
end
heal
flip s0 10s
flip h3 10s
wait 1m
repeat 7
  read s0 r$
  read h3 r$
end
heal
truncate s1 10s
truncate t0 10s
heal
repeat 7
  expect s0 whole r$
  expect s1 whole r$
end
