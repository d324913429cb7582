# h9's writes wait for their past. The third firm holder is a full drone, so room that it lent to others would never come back.
camp c0 s0 h0 h3 h9
camp c1 h2 h4
alone t0 d0
capacity 600KB h9
capacity 401KB d0
wait 1m
repeat 12
create s0 a$ sighting status=seen text=~30000
end
pass d0 c0
create h0 r0 person name=Mei_Lin status=missing
wait 5s
edit h9 r0 status=seen
wait 10s
move h9 c1
wait 1m
repeat 15
create h9 g$ sighting status=seen detail*200=~40
end
repeat 6
create h2 b$ sighting status=seen detail*200=~40
wait 5s
end
wait 1h
edit h0 r0 status=alive
heal
