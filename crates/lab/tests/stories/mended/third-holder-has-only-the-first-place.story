# From hostile world 140000938. The laptop's writes are placed both by itself and by a drone, and it remembers the
# drone's places. The phones then fill up on the laptop's places, so only those have a third holder.
camp c0 s0 h0 h1
alone d0
capacity 823KB h0
capacity 1558KB h1
wipe h1 57m
power h0 23m
move d0 c0
wait 236s
repeat 37
create s0 r$ sighting status=seen text=~30000
wait 2s
end
move d0
crash s0 231ms
heal
