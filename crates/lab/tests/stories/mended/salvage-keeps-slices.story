# A repair throws nothing intact away.
camp c0 h1
camp c2 h5
camp c2 h6
camp c3 h10
camp c4 s3
camp c4 h11
alone t0
meet t0 c2 12974ms 24626B
create h6 r1 roster guest/0=Omar_Haddad text=~212
create h5 r2 supply quantity=1000 text=~98
wait 18108s
truncate t0 554673ms
wait 664s
edit s3 r1 -guest/2
meet t0 c4 30000ms 7500000B
