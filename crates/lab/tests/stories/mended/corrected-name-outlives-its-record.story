# A small hub keeps names for longer than records. It must not bring back one that it has shown replaced.
camp north s0
camp hill h0
alone t0
capacity 1MB h0
wait 1m
create s0 eva sighting name=Ana_Ruiz
create s0 hall roster guest/1=Bo_Chen
edit s0 eva name=Eva_Moreno
edit s0 hall -guest/1
wait 1m
pass t0 north
pass t0 hill
expect h0 finds Eva Moreno
wait 25h
repeat 1200
create s0 r.$ sighting status=alive place=~100
end
wait 1m
pass t0 north
pass t0 hill
wait 1h
repeat 300
read h0 r.$
end
wait 1h
read h0 r.0
expect h0 unavailable eva
expect h0 misses Ana Ruiz
expect h0 misses Bo Chen
