# Shelters are lost one after another. Each time their copies are made again, so the last two have everything.
camp c0 s0 h0 h1
camp c1 s1 h2
camp c2 s2 h3
camp c3 s3 h4
camp c4 s4 h5
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz text=~2000
create h2 r1 sighting name=Omar_Haddad text=~2000
create h3 r2 sighting name=Mei_Lin text=~2000
heal
expect h0 lasting r0
repeat 3
  lose s$
  declare-lost s4 s$
  heal
end
repeat 3
  expect s3 whole r$
  expect s4 whole r$
end
