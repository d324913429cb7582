# fails: "expect h0 lasting ana" got Some(Ok(Stage(Saved)))
# A full phone has shown a write whose summary it has no room for. Its next write is on three disks, but that write's past is on two.
seed 5
camp town s0 h0 h1
capacity 1MB h0
wait 2m
repeat 200
create h0 o0.$ sighting name=~14 text=^4000
wait 1s
end
wait 1s
repeat 100
create s0 o1.$ sighting name=~14 text=^1000
wait 20ms
end
wait 60s
repeat 266
create s0 o2.$ sighting name=~14 text=^1000
wait 1ms
end
wait 60s
read h0 o2.265
move h1 town
wait 1m
create h0 ana sighting name=Ana_Ruiz
wait 200s
expect h0 lasting ana
