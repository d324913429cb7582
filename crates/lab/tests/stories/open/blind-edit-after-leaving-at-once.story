# fails: "expect h3 partial mei"
# The phone leaves before it has learnt which records are newer than what it showed, so it must assume that none is.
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
wait 10s
expect h3 partial mei
