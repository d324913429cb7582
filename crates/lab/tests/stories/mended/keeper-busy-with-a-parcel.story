# After a burst on a radio that was nearly full already, keepers that were busy with a bundle were taken for stalled.
# Their successors needed the whole backlog, and the camp's writes went unmarked long after.
seed 2
latency 180ms
radio 30KB
camp c0 s0 h0 h1 h2 h3 h4 h5
capacity 256MB h0 h1 h2 h3 h4 h5
wait 1m
repeat 300
create h4 before$ sighting status=seen text=~30000
wait 3366ms
end
repeat 55
create h4 burst$ sighting status=seen text=~30000
wait 500ms
end
repeat 540
create h4 after$ sighting status=seen text=~30000
wait 3366ms
end
create h5 small sighting status=seen text=~100
wait 30s
expect h5 lasting small
