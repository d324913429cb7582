# From hostile world 120011214. Damage takes a drone's pledges, on which phones have let go of their copies.
ragged
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h3
camp c0 h5
alone t0
alone d0
capacity 549KB h0
capacity 712KB h1
capacity 695KB d0
camp c0 h6
move d0 c0
repeat 34
create h5 g14.$ sighting status=seen text=~30000
wait 2s
end
flip d0 138960ms
wait 15253566us
wait 21s
wait 10056906us
meet t0 c0 30000ms 7500000B
wait 34s
