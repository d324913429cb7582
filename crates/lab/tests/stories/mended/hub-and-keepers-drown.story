# A flood takes a camp's hub and both keepers before any vehicle comes. The survivors have been shown places that
# no log has any more. Once the three are declared lost, and after a day, they carry on without them.
camp north s0 h0 h1 h2 h3 h4
camp south s1 h5
camp east s2 h6
camp west s3 h7
alone t0
wait 1m
create h2 r0 person name=Ana_Ruiz status=missing text=~900
wait 5s
edit h3 r0 status=seen
wait 5s
create h4 r1 sighting name=Omar_Haddad about=r0 text=~900
wait 5s
lose s0
lose h0
lose h1
wait 1h
edit h2 r0 status=found
declare-lost s1 s0
declare-lost s1 h0
declare-lost s1 h1
heal
expect s1 finds Omar Haddad
expect h4 lasting r1
create s2 r2 person name=Mei_Lin
heal
expect h2 finds Mei Lin
