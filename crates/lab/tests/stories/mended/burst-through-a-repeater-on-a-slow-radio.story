# From hostile world 120035128. A drone that cannot hear the laptop makes a burst of long writes on a slow radio.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone d0
capacity 1422KB d0
camp c0 h5
deaf d0 s0
move d0 c0
repeat 19
create d0 g23.$ sighting status=seen text=~30000
end
wait 150s
