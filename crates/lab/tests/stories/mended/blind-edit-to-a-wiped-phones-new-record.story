# A wiped phone numbers a new record below its lost ones, so by its id the record may be older than another phone's past.
camp north s0 h0 h1 h2 h3
wait 1m
create h0 omar sighting name=Omar_Haddad
wait 10s
read h3 omar
wait 10s
move h3
move h0
wait 1m
wipe h0 1s
wait 1m
create h0 mei person name=Mei_Lin status=missing
wait 1m
edit h3 mei status=alive
wait 70s
read h3 mei
wait 10s
expect h3 own-edits mei
