# A wiped shelter gives no old answer, and gets back all that it had pledged.
camp north s0 h0 h1 h2
camp south s1 h3 h4
camp east s2 h5 h6
alone t0
wait 1m
create h3 r0 sighting name=Ana_Ruiz text=~2000
create s0 r1 person name=Omar_Haddad text=~2000
heal
expect s0 whole r0
# Its camp is asleep, so only the client's token can tell it that it is behind.
repeat 3
  pause h$ 5m
end
wipe s0 1m
wait 2m
expect s0 catching-up r0
wait 3m
create h0 r2 sighting name=Mei_Lin text=~2000
heal
repeat 3
  expect s0 whole r$
end
