# A newcomer handed in a thousand old writes. The hub took them all for fresh, and stopped watching the one that was.
radio 30KB
camp c0 s3 h0 h1 h2
camp c1 s0
camp c2 s1 h3 h4 h5
alone t0
wait 1m
create s1 unheard sighting status=seen
wait 10s
read h5 unheard
wait 10s
move h5
repeat 1100
create h5 old$ sighting status=seen
end
repeat 600
create s0 news$ sighting detail*200=~40
end
wait 5m
pass t0 c1
meet t0 c0 30s 7.5MB
wait 31s
create h1 fresh sighting text=~2000
wait 1s
crash h5 1s
move h5 c0
wait 3m
