# A keeper's outbox empties. It must say at once that it has room again.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 429KB h0
existing h1 r2 person name=Tomas_Berg status=missing
repeat 35
create h0 g1.$ sighting status=seen detail*200=~40
end
meet t0 c0 30000ms 7500000B
move d0 c0
repeat 20
wait 2s
end
move h1 
edit s0 r2 -text
wait 9h
