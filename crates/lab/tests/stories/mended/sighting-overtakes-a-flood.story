# One phone writes more summaries than two passes can take. Another's later sighting still crosses in one.
camp north s0 h0 h1 h2 h3
camp south s1
alone t0
capacity 2000MB h0 h1 h2 h3 t0
wait 1m
repeat 450
create h2 flood.$ supply detail*500=~40
wait 1s
end
wait 1m
create h3 r0 sighting name=Grace_Achebe status=alive text=~500
wait 10s
meet t0 north 30s 3MB
wait 2m
meet t0 south 30s 1MB
wait 2m
expect s1 finds Grace Achebe
