# A drone on the road has shown another's record, and edits one that is below its log's floor.
camp c0 s0 h0 h1
alone t0 t1 d0
capacity 554KB d0
existing s0 r0 person name=Mei_Lin status=missing
existing s0 r1 sighting name=Tomas_Berg status=missing
edit d0 r1 status=seen
wait 10s
read d0 r1
repeat 40
create h0 g$ sighting status=seen detail*200=~40
wait 2s
end
pass t0 c0
pass t1 c0
move d0 c0
wait 10m
move d0
wait 1m
edit d0 r0 status=alive
wait 110s
expect d0 own-edits r0
move d0 c0
wait 110s
expect d0 whole r0
