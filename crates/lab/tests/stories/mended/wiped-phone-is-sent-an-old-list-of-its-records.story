# A wiped phone's earlier write is below the floor of its new log, so it asks the shelters which record that was to.
# The first to answer is further behind than that floor. The phone cannot use its report, and has to ask again.
camp c0 s0
camp c1 s1
camp c2 s2
camp c3 s3
camp far h0
alone t0 t1
capacity 600KB h0
wait 1m
create h0 ana sighting name=Ana_Ruiz status=seen
wait 1m
pass t1 far
pass t1 c3
pass t0 far
repeat 30
create s0 r$ sighting status=seen detail*200=~40
wait 2s
end
repeat 3
pass t0 c0
pass t0 c1
pass t0 c2
end
wipe h0 1m
wait 5m
pass t0 far
pass t1 far
pass t1 c3
pass t1 far
heal
expect h0 shows ana name Ana_Ruiz
