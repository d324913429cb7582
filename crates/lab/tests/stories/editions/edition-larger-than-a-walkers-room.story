# The only phone that links the districts is full of its own records, and its room for transit is less than one edition.
camp a1 s0 h0 h1 h9
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1
district north a1 a2 a3 t0
district south b1 b2 b3 t1
route t0 a1 a2 a3
route t1 b1 b2 b3
capacity 450KB h9
wait 1m
repeat 12
create h9 own$ sighting name=Omar_Haddad text=~21000
round
round
end
move h9 b1
wait 10m
move h9 a1
repeat 12
create s0 r$ sighting name=Ana_Ruiz detail$x*450=~40
end
round
wait 6h
route h9 b1 a1
heal 10d
