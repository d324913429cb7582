# A wiped phone's new log starts above 300 of its writes. The earliest is an edit, and one inquiry names only 256.
camp c0 s0 h1
alone t0 d0
capacity 816KB h1
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
edit h1 r0 status=alive
create h1 r1 supply quantity=1000
repeat 300
edit h1 r1 quantity+=1
end
wait 1m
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
