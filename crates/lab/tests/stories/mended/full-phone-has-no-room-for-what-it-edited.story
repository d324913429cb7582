# A phone that is full of its own reports edits a large record beside its laptop, and has no room for the copy.
# It shows the laptop's, and still lists its edit once it has left.
camp north s0 h0 h1 h2
capacity 500KB h2
wait 1m
create s0 r0 sighting status=seen detail*200=~40
repeat 4
edit s0 r0 more$*200=~40
end
create s0 r1 person name=Ana_Ruiz
wait 10s
read h2 r1
wait 10s
move h2
repeat 40
create h2 g$ sighting status=seen text=~15000
wait 2s
end
repeat 6
create h2 k$ sighting status=seen text=~1500
wait 2s
end
edit h2 r0 status=alive
wait 1m
move h2 north
wait 110s
expect h2 whole r0
wait 10m
read h2 r0
wait 10s
move h2
wait 2m
expect h2 own-edits r0
