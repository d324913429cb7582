# The only phone that links the districts has long been full, so no hub makes it a keeper. News, the third lasting copy of a
# southern write, and a fetched body must all cross on it.
camp a1 s0 h0 h1 h9
camp a2 s1
camp a3 s4
camp b1 s2 h2 h3
camp b2 s3
alone t0 t1
district north a1 a2 a3 t0
district south b1 b2 t1
route t0 a1 a2 a3
route t1 b1 b2
capacity 450KB h9
wait 1m
repeat 13
create h9 own$ sighting name=Omar_Haddad text=~21000
round
round
end
create s2 r0 sighting name=Ana_Ruiz text=~4000
create s0 r1 sighting name=Kofi_Mensah text=~30000
round
wait 7h
route h9 b1 a1
repeat 4
round
wait 7h
end
fetch s2 r1
heal 10d
