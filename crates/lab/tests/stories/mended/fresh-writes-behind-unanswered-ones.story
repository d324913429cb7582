# The hub answers for a write only once its keepers have it, and they had news to take first.
# After 32 such writes, their writer handed in no more, so the hub never knew of the next ones.
radio 30KB
camp c0 s1 h0 h1 h2 h3
camp c1 s0
alone t0
repeat 600
create s0 news$ sighting detail*200=~40
end
wait 1m
pass t0 c1
meet t0 c0 30s 7.5MB
wait 31s
repeat 40
create h3 fresh$ sighting status=seen
wait 1s
end
wait 3m
