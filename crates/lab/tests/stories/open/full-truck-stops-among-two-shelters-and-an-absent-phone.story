# fails: "expect s1 whole last"
# The only device that could be a third holder is off the route, so the full truck's room for transit never comes back.
camp a s0
camp b s1
alone t0 h0
capacity 1MB t0
wait 1m
repeat 100
create s0 old$ sighting text=~12000
pass t0 a
pass t0 b
end
create s0 last sighting name=Ana_Ruiz text=~12000
repeat 10
pass t0 a
pass t0 b
wait 12h
end
expect s1 whole last
