# A body is passed to a keeper to hold as a write that waits. Then its laptop, which had placed it, is wiped.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 494KB h0
capacity 514KB h1
repeat 23
create s0 g4.$ sighting status=seen text=~30000
end
wait 21635121us
wipe h1 1s
wait 80s
wipe s0 1s
heal
