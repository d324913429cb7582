# The camp has not yet heard that the drone is short of room when it gives it enough to fill it.
camp north s0 h0 h1 h2
camp south s1 h3 h4 h5
alone d0
capacity 2MB d0
wait 1m
repeat 40
create h0 old.$ sighting status=seen text=~30000
end
wait 1m
pass d0 north
pass d0 south
wait 3h
repeat 30
create h0 more.$ sighting status=seen text=~30000
wait 2s
end
wait 1m
pass d0 north
pass d0 south
wait 3h
create h1 r0 sighting name=Ana_Ruiz text=~30000
heal
