# A body that was sealed before the keepers had it waited behind every later write.
radio 30KB
camp c0 s0 h0 h1 h2
camp c1 h10 h11 h12
alone d0
wait 30s
move h10 c0
wait 10s
repeat 39
create s0 burst$ sighting status=seen text=~30000
wait 500ms
end
repeat 41
create s0 later$ sighting status=seen text=~30000
wait 2500ms
end
wait 5m
