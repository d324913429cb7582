# A full hub's passes are short. The truck must bring the receipts for what it has delivered, and not take those bundles again.
# It is `truck-takes-the-same-bundles-again`, with three rounds of writes in place of eight.
camp mill s0
camp weir s1
camp kiln s2
camp jetty h0 h1 h2
camp cove s3
camp dune s4
camp reef s5
alone t0 t1 t2
district inland mill weir kiln jetty t0
district isles cove dune reef t1
border t2
capacity 6.4MB h0 h1 h2
route t0 mill weir kiln
route t1 cove dune reef
route t2 jetty cove
wait 1m
repeat 60
create s0 r0x$ sighting name=~14 detail*450=~40
end
repeat 380
create h0 o0x$ sighting name=~14 text=~2000
end
wait 3m
round
meet t0 jetty 30s 750KB
wait 10h
repeat 60
create s0 r1x$ sighting name=~14 detail*450=~40
end
repeat 380
create h1 o1x$ sighting name=~14 text=~2000
end
wait 3m
round
meet t0 jetty 30s 750KB
wait 10h
repeat 60
create s0 r2x$ sighting name=~14 detail*450=~40
end
repeat 380
create h2 o2x$ sighting name=~14 text=~2000
end
wait 3m
round
meet t0 jetty 30s 750KB
wait 10h
create s0 last sighting name=Kofi_Mensah
repeat 14
round
meet t0 jetty 30s 750KB
wait 12h
end
expect s3 finds Kofi Mensah
