# A phone's new hub leaves a backlog of custodied writes at their positions. The old camp is destroyed before any vehicle
# has come, so the phone has the only copies, and they must get new positions after all.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3
route t1 b1 b2 b3
route t2 a1 b1
wait 1m
repeat 100
create h2 r$ sighting place=~40 text=~200
wait 100ms
end
wait 2m
expect h2 custodied r99
move h2 b1
lose s0
lose h0
lose h1
route t0 a2 a3
route t2 a2 b1
wait 5m
create h2 later sighting name=Grace_Achebe
heal 5d
expect s1 finds Grace Achebe
expect h2 lasting r0
expect h2 lasting r99
