# The phone's writes become lasting in the north, two camps from the border. It hears of that in the south, well before its
# hub would place them again, and while no vehicle passes a third shelter there.
# Only that hub has the next release, so the ask and the receipts travel by the older wire.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3
route t1 b1 b3
route t2 a3 b3
upgrade s3
wait 1m
repeat 100
create h2 r$ sighting place=~40 text=~200
wait 100ms
end
wait 2m
expect h2 custodied r99
move h2 b1
repeat 8
round
wait 1h
end
expect h2 lasting r0
expect h2 lasting r99
route t1 b1 b2 b3
heal
