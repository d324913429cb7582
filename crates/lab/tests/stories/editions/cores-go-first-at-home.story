# A backlog takes about 60 KB whole and a fifth of that as cores. The truck's pass has room for 35 KB.
camp a1 s0 h0 h1
camp a2 s1 h2 h3
camp a3 s2
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1
district north a1 a2 a3 t0
district south b1 b2 b3
border t1
route t0 a1 a2 a3
route t1 a1 b1 b2 b3
wait 1m
repeat 4000
create s0 r$ sighting status=alive text=Seen_at_the_ford
end
create s0 last sighting name=Grace_Achebe text=~200
wait 2m
pass t0 a1
meet t0 a2 30s 35KB
wait 2m
expect s1 finds Grace Achebe
# The truck had the only other whole copy, so the annexes must come from the next carrier.
lose t0
route t1 a1 a2 a3 b1 b2 b3
heal
expect s0 lasting last
