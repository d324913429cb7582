# The sighting depends on the report and its correction, so a lone edit of the report would be an older version.
# The phone answers in the same way for a record that is newer than all that it has shown.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 ana person name=Ana_Ruiz status=missing
edit s0 ana status=reunited
create s0 omar sighting name=Omar_Haddad
wait 10s
expect h3 whole omar
wait 10s
create s0 mei person name=Mei_Lin status=missing
wait 10s
move h3
wait 3m
read h3 omar
edit h3 ana status=missing
edit h3 mei status=alive
wait 10s
expect h3 own-edits ana
expect h3 own-edits mei
move h3 north
wait 2m
expect h3 whole ana
