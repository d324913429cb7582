# The cache needs room for salvaged writes too.
camp c0 s0
camp c0 h0
alone t0
capacity 728KB h0
repeat 26
create h0 g4.$ sighting status=seen detail*200=~40
wait 2s
end
flip h0 11366733ms
heal
