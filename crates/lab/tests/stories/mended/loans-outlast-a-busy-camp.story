# Many edits to one count are no reason to end the leases of other records.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 water supply quantity=10000
repeat 300
create s0 r.$ person status=missing
end
wait 1m
repeat 300
read h3 r.$
wait 10ms
end
read h3 water
wait 10s
move h3
repeat 8300
edit s0 water quantity+=-1
wait 20ms
end
wait 5m
move h3 north
wait 2m
move h3
wait 3m
edit h3 r.1 status=alive
wait 10s
expect h3 whole r.1
