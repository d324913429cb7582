# A record is kept before its create comes, and its subject is needed then.
radio 30KB
camp c0 s0
camp c0 s1
camp c1 h2
camp c2 s3
camp c2 h4
camp c2 h5
alone t1
create h2 r0 roster guest/0=Tomas_Berg
create s0 r1 sighting name=Omar_Haddad status=missing about=r0 text=~18773
edit s1 r0 text=~27203 round=1
move h2 c0
create h5 r4 sighting name=Ana_Ruiz status=missing about=r1 text=~12253
read h4 r1
read h4 r0
read h5 r0
heal
