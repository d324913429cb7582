# In one district, a full phone is the hub of the only camp where two routes meet. A segment is larger than its room for transit.
camp mill s0
camp weir s1
camp kiln s2
camp jetty h0
camp cove s3
camp dune s4
camp reef s5
camp ford s6
alone t0 t1 t2
capacity 2MB h0
route t0 kiln mill weir jetty
route t1 cove dune reef
route t2 jetty cove
wait 1m
create s6 first sighting name=Lena_Voss
wait 1m
pass t0 ford
pass t0 jetty
repeat 48
create h0 own$ sighting name=Omar_Haddad text=~30000
end
repeat 3
round
wait 6h
end
repeat 30
create s0 early$ sighting name=Ana_Ruiz detail*450=~40
wait 7h
round
end
repeat 50
create s6 burst$ sighting name=~14 detail*450=~40
end
wait 7h
route t0 kiln mill weir ford jetty
repeat 3
round
wait 7h
end
create s0 last sighting name=Kofi_Mensah
repeat 28
wait 12h
round
end
expect s3 finds Kofi Mensah
