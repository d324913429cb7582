# A posted phone's backlog waits in the south, where two other posted phones keep copies of it. On the road each is its own
# hub, and a truck brings it the backlog's past. If both placed it too, the last pass would be full of repeats.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1 h3
camp a3 s2 h4
camp a4 s6
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 a4 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3 a4
route t1 b1 b2 b3
route t2 a1 b1
wait 1m
move h3 b1
move h4 b1
create s0 first sighting name=Kofi_Mensah
wait 1m
read h2 first
wait 1m
pass t0 a1
pass t0 a2
pass t0 a3
pass t0 a4
move h2 b1
wait 5m
repeat 400
create h2 r$ sighting place=~40
wait 100ms
end
wait 5m
expect s3 holds-back
move h3
move h4
wait 10m
pass t0 h3
pass t0 h4
pass t0 h3
pass t0 h4
create s0 last sighting name=Grace_Achebe
wait 2m
pass t0 a1
meet t0 a4 30s 10KB
wait 2m
expect s6 finds Grace Achebe
move h3 a2
move h4 a3
heal
expect s6 whole r399
