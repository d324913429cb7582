# The phone starts its new log above its first write, and so cannot list that record by itself.
camp c0 s0
camp c0 h1
alone t0
alone d0
capacity 816KB h1
repeat 11
create s0 g6.$ sighting status=seen detail*200=~40
end
repeat 13
create h1 g12.$ sighting status=seen detail*200=~40
wait 2s
end
move d0 c0
move h1 
wipe h1 1s
heal
