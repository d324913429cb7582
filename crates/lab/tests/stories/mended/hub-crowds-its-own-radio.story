# A hub sent its own burst to three keepers at once. It saw no congestion, since nothing came to it late.
seed 334
radio 30KB
camp c0 h0 h1 h2 h3
camp c1 h10 h11 h12
alone d0
wait 30s
move h10 c0
wait 9s
repeat 39
create h2 g0.$ sighting status=seen text=~30000
wait 500ms
end
wait 1s
repeat 41
create h2 g1.$ sighting status=seen text=~30000
wait 2000ms
end
wait 4s
wait 5m
