# A full handheld outlives the hub and the keeper that had its writes.
camp c0 s0
camp c3 s1
camp c3 h11
camp c3 h12
alone t0 t1
capacity 519KB h11
repeat 34
create h11 g12.$ sighting status=seen detail*200=~40
wait 2s
end
lose s1
lose h12
heal
