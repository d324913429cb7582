# The copy that was shown has gone for want of room. The edit alone would be an older version, so it is given as no version at all.
camp north s0 h0 h1 h2
capacity 1MB h2
wait 1m
create s0 r0 supply quantity=1000
wait 10s
read h2 r0
repeat 400
create s0 g.$ sighting status=seen detail*4=~40
wait 1s
read h2 g.$
end
wait 25h
create h2 r1 person name=Mei_Lin status=missing
wait 10s
move h2
wait 1m
edit h2 r0 quantity+=5 note=~200
wait 10s
expect h2 own-edits r0
move h2 north
wait 2m
expect h2 whole r0
