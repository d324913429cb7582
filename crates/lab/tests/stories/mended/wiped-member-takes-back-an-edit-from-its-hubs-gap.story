# The wiped phone's hub is another phone, whose new log starts above the edit. It names the record once a shelter has.
camp c0 s0 h1
camp c1 h2
alone t0 d0
capacity 816KB h1 h2
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
edit h1 r0 status=alive
wait 10s
repeat 24
create s0 g$ sighting status=seen detail*200=~40
wait 2s
end
move d0 c0
move h1
wipe h1 1s
wait 1m
move h1 c1
heal
wait 10m
move h1
wait 1m
expect h1 whole r0
