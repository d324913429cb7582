# A lone phone does not show its edit as partial, or it would have to withdraw that once it had shown another's write.
camp north s0 h0 h2 h3 h4 h5 h6 h1
wait 1m
create h0 mei person name=Mei_Lin status=missing
create h1 omar sighting name=Omar_Haddad
wait 1m
edit h2 omar status=alive
wait 10m
search h1 Nobody_Known
wait 10s
move h1
wait 1m
edit h1 mei status=alive
wait 70s
expect h1 own-edits mei
wait 10s
expect h1 shows omar status alive
wait 10s
read h1 mei
wait 10s
expect h1 own-edits mei
