# A writer is away for so long that its camp, which has no laptop, forgets the receipts for its write.
camp north h0 h1 h2 h3
camp south s0
camp east s1
camp west s2
alone t0
capacity 2MB h0 h1 h2 h3
wait 1m
create h0 r0 sighting name=Ana_Ruiz status=alive text=~2000
wait 1m
move h0
repeat 2
pass t0 north
pass t0 south
pass t0 east
pass t0 west
end
wait 8d
repeat 130
create s0 bulk$ sighting status=seen detail*200=~40
end
repeat 3
pass t0 south
pass t0 east
pass t0 west
pass t0 north
end
wait 1h
move h0 north
wait 1h
pass t0 north
expect h0 lasting r0
heal
