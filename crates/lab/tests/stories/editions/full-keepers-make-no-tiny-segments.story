# Both keepers are too full for texts, so they take each write as a segment. Were those the hub's own segments, their
# signatures alone would fill the short pass.
camp a1 s0 h0 h1
camp a2 s1
camp a3 s2
camp b1 s3
alone t0
district north a1 a2 a3 t0
district south b1
capacity 2MB h0 h1
wait 1m
repeat 40
create s0 big$ sighting text=^50000
wait 5s
end
wait 5m
repeat 200
create s0 r$ sighting status=alive
wait 2s
end
create s0 last sighting name=Grace_Achebe
wait 1m
meet t0 a1 30s 16KB
wait 1m
pass t0 a2
expect s1 finds Grace Achebe
