# A full truck carries parts of bundles to the only shelter. The phones that hold the whole bundles are their other holders.
camp a s0
camp island h0 h1 h2 h3
alone t0
capacity 1MB t0
wait 1m
repeat 8
create h0 a0.$ sighting text=~10000
create h3 b0.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a1.$ sighting text=~10000
create h3 b1.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a2.$ sighting text=~10000
create h3 b2.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a3.$ sighting text=~10000
create h3 b3.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a4.$ sighting text=~10000
create h3 b4.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a5.$ sighting text=~10000
create h3 b5.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a6.$ sighting text=~10000
create h3 b6.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a7.$ sighting text=~10000
create h3 b7.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 8
create h0 a8.$ sighting text=~10000
create h3 b8.$ sighting text=~10000
end
wait 1m
pass t0 island
pass t0 a
wait 12h
repeat 120
pass t0 island
pass t0 a
wait 3h
end
expect s0 whole a8.7
expect s0 whole b8.7
heal
