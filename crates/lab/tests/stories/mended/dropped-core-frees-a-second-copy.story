# A small drone has had only the core of a write, and has dropped it. That says nothing of the write's custody, so the phone
# that keeps its second copy must not let go on the drone's word.
camp island h0 h1 h2 h3
camp weir s0
camp ford s1
camp mill s2
camp quay s3
camp pier s4
camp dune s5
alone t0 t1 t2 d0
capacity 1MB h0 h1 h2 h3
capacity 400KB d0
district hills island weir ford mill t0 t1
district coast quay pier dune t2
border d0
wait 1m
repeat 90
create h0 a$ sighting text=~3000
create h1 b$ sighting text=~3000
create h2 c$ sighting text=~3000
create h3 d$ sighting name=~14 detail*25=~40
wait 1m
end
repeat 5
create h3 ana$ sighting name=Ana_Ruiz detail*40=~40
end
repeat 14
create s3 far$ sighting name=~14 detail*450=~40
end
wait 10m
pass t0 island
pass t1 t0
pass d0 t1
pass t2 quay
pass d0 t2
pass d0 quay
pass d0 island
wait 10m
