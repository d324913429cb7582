# Every phone is full, and the only walker stays only half a minute. It must take over as the hub in that time.
camp high h0 h1 h2 h3 h4 h5 h6 h7 h8 h9
camp low s0 h10 h11
camp east s1
camp west s2
alone t0 t1
capacity 700KB h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11
route t0 low east west
route t1 low east west
wait 1m
repeat 50
create h0 r0.$ sighting status=seen text=^3000
create h1 r1.$ sighting status=seen text=^3000
create h2 r2.$ sighting status=seen text=^3000
create h3 r3.$ sighting status=seen text=^3000
create h4 r4.$ sighting status=seen text=^3000
create h5 r5.$ sighting status=seen text=^3000
create h6 r6.$ sighting status=seen text=^3000
create h7 r7.$ sighting status=seen text=^3000
create h8 r8.$ sighting status=seen text=^3000
create h9 r9.$ sighting status=seen text=^3000
wait 20m
end
repeat 16
move h10
wait 3h
meet h10 high 30s 30MB
wait 3h
move h10 low
wait 2h
round
wait 2h
round
wait 2h
round
end
expect s0 whole r0.0
