# A wiped phone starts its new log above its first two writes. It takes back the record that it made, and the one that it edited.
camp c0 s0 h1
alone t0 d0
capacity 816KB h1
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
edit h1 r0 status=alive
create h1 r1 person name=Mei_Lin status=missing
wait 10s
repeat 11
create s0 g$ sighting status=seen detail*200=~40
end
repeat 13
create h1 own$ sighting status=seen detail*200=~40
wait 2s
end
move d0 c0
move h1
wipe h1 1s
heal
wait 10m
expect h1 whole r1
expect h1 whole r0
