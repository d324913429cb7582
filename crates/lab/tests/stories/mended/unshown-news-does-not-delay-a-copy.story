# A phone's cache has news that it never showed. A shelter that lacks that news sends it a record that it has edited at once.
camp north s0 h0 h1 h2 h3
camp south s1
wait 1m
create s0 unshown sighting name=Zoe_Quinn
create s1 water supply quantity=100
wait 10s
search h3 Nobody
wait 10s
move h3
wait 10s
edit h3 water quantity+=-5
wait 10s
move h3 south
# A phone joins another camp only once it has heard that hub for 45 seconds.
wait 50s
expect h3 whole water
