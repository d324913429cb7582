# No phone has room even for summaries when the laptop is lost. Their caches have its last news, but they have not shown it.
camp c0 s0 h0 h1
camp c1 s1
alone t0
capacity 474KB h0 h1
create h0 r0 person name=Ana_Ruiz status=missing
repeat 31
create h0 g0.$ sighting status=seen detail*200=~40
create h1 g1.$ sighting status=seen detail*200=~40
wait 2s
end
pass t0 c0
repeat 40
create s0 big.$ sighting status=seen detail*200=~40
wait 2s
end
edit s0 r0 status=found
create h0 before sighting name=Bo_Chen status=alive
wait 1m
read h0 before
wait 1s
lose s0
wait 5m
create h0 after sighting name=Mei_Lin status=alive
declare-lost s1 s0
repeat 3
heal
end
expect s1 shows r0 status missing
expect s1 finds Bo Chen
expect s1 finds Mei Lin
expect s1 holds-nothing-back
