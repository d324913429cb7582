# fails: "expect h0 finds Kofi Mensah"
# A phone is made a keeper, and pledges 40% of its disk to others' summaries. Its own writes are then refused, though
# they alone would fit.
camp town s0 h0 h1 h2 h3 h4
camp mill s1
camp weir s2
alone t0
capacity 2MB h0 h1 h2
capacity 1.5MB h3 h4
wait 1m
repeat 55
create s0 others$ sighting name=~14 detail*450=~40
wait 1m
end
wait 1h
repeat 32
create h0 own$ sighting name=Omar_Haddad text=~30000
wait 10m
end
create h0 last sighting name=Kofi_Mensah text=~30000
wait 1m
expect h0 finds Kofi Mensah
