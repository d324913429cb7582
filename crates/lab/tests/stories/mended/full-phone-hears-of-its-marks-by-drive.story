# A phone is too full to place its own writes. A drive takes them away, and must bring back their marks.
by-drive
camp c0 s0
camp c1 h3
camp c1 h4
camp c1 h5
capacity 636KB h3
repeat 14
create h3 g8.$ sighting status=seen text=~30000
end
lose h4
move h5 c0
heal
expect h3 lasting g8.13
