# The south has two shelters, and its only link to the north is a phone whose disk has no room for one full bundle.
camp a1 s0 h0 h1
camp a2 s1
camp b1 s2 h2 h3 h9
camp b2 s3
alone t0 t1
district north a1 a2 t0
district south b1 b2 t1
route t0 a1 a2
route t1 b1 b2
capacity 450KB h9
wait 1m
repeat 9
create h9 own$ sighting name=Omar_Haddad text=~21000
round
move h9 a1
wait 10m
round
round
move h9 b1
wait 10m
end
repeat 4
create s2 r$ sighting name=Ana_Ruiz text=~40000
end
route h9 a1 b1
heal 10d
