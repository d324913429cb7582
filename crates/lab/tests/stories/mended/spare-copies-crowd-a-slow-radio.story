# Each write crossed a slow radio five times, to three keepers and a parked drone, while later ones waited to cross it once.
radio 30KB
camp c0 h0
camp c0 h1
camp c0 h4
camp c0 h5
camp c1 h9
camp c1 h10
alone d0
move d0 c0
wait 19s
power h1 17ms
wait 7477384us
move h10 c0
repeat 37
create h1 g22.$ sighting status=seen text=~30000
wait 2s
end
wait 15s
repeat 8
create h10 g23.$ sighting status=seen detail*200=~40
wait 2s
end
