# A handheld walks in, and is given a laptop's newest writes to hold as ones that wait. Then it fills up.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 493KB h0
capacity 719KB h1
capacity 409KB d0
move h0 
repeat 29
create s0 g18.$ sighting status=seen text=~30000
end
wait 376s
repeat 27
create s0 g21.$ sighting status=seen text=~30000
wait 2s
end
wait 2996834us
wait 1912229us
move h0 c0
heal
