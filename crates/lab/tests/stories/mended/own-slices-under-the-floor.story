# A hub does not skip a guest's own segments, which sank under its floor with one that it passed over.
camp c0 s0
camp c0 h1
camp c0 h3
camp c0 h5
camp c1 h6
alone t0
capacity 997KB h6
repeat 29
create h6 g1.$ sighting status=seen detail*200=~40
wait 2s
end
meet h6 c0 30000ms 7500000B
wait 6582s
move h5 c1
heal
