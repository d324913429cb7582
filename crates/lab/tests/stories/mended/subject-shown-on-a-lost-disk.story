# A wiped handheld writes about a record that only its old disk had shown. Whoever keeps that write must keep its subject too.
camp north s0 h0 h1 h2
camp south s1 h3 h4 h5
alone t0
wait 1m
create s0 r0 person name=Omar_Haddad status=missing
wait 10s
edit h1 r0 status=seen
wait 10s
wipe h1 5s
wait 5m
move h1
wait 3m
create h1 r1 sighting name=Omar_Haddad status=alive about=r0
move h1 north
wait 2m
pass t0 north
pass t0 south
edit h5 r1 status=reunited
wait 1m
move h5
wait 3m
read h5 r1
read h5 r0
wait 10s
heal
