# A phone searches its cache, and later gives up a lease for want of room. It must not list that record's name once the
# name has been corrected.
camp north s0 h0 h1 h2
capacity 1MB h2
wait 1m
create s0 ana person name=Ana_Ruiz
repeat 100
create s0 r.$ sighting detail*20=~30
end
wait 1m
read h2 ana
wait 10s
move h2
wait 2m
expect h2 finds Ana Ruiz
move h2 north
wait 2m
repeat 100
wait 2s
read h2 r.$
end
edit s0 ana name=Mei_Lin
wait 1s
create s0 later sighting name=Omar_Haddad
wait 1m
expect h2 whole later
move h2
wait 2m
expect h2 unavailable ana
expect h2 misses Ana Ruiz
edit h2 ana status=alive
wait 10s
expect h2 misses Ana Ruiz
