# With two shelters and no truck, the drone makes the third copy of all that a camp of two writes, until it is full.
camp north s0 h0
camp south s1 h3 h4 h5
alone d0
capacity 1MB d0
wait 1m
repeat 40
create h0 old.$ sighting status=seen text=~30000
wait 10s
pass d0 north
pass d0 south
wait 3h
end
wait 2d
create h0 r0 sighting name=Ana_Ruiz text=~30000
heal
