# Someone walks in, places a write after a place that a truck has lost, gives the segment to the camp's hub, and is wiped.
camp c0 s0
camp c0 h4
camp c0 h5
camp c1 h6
alone t0
capacity 1734KB h6
create h4 r0 sighting name=Mei_Lin status=missing
meet t0 c0 30000ms 7500000B
repeat 31
create h6 g10.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 710s
rollback t0 12165792ms
move h5 c1
edit h5 r0 status=seen_33
wait 1s
wipe h5 235364ms
heal
