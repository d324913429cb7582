# From hostile world 141300053. A drone writes nearly a megabyte at once, on a slow radio and through a repeater.
radio 30KB
camp c0 s0
camp c0 h1
camp c0 h5
alone d0
apart d0 s0
move d0 c0
repeat 32
create d0 g8.$ sighting status=seen text=~30000
end
wait 401s
