# A shelter is too full to place its latest writes. After a repair, it shows them again all the same.
camp c0 s0
capacity 1500KB s0
wait 10s
repeat 40
create s0 r$ sighting name=~10 text=~15000
wait 1s
end
wait 1m
flip s0 1s
wait 2h
expect s0 whole r0
expect s0 whole r30
expect s0 whole r39
power s0 1s
wait 5s
expect s0 whole r39
