# The phone leaves a second after it has shown something, and edits a record that is newer than that.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 omar sighting name=Omar_Haddad
wait 10s
read h3 omar
wait 1s
move h3
wait 3m
create s0 mei person name=Mei_Lin status=missing
wait 1m
edit h3 mei status=alive
# The lab's person edits only after a minute of finding the record unavailable.
wait 70s
expect h3 own-edits mei
