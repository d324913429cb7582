# A full hub reads past a drone's segment, and the drone is revoked. Nobody can take the hub's stream after that.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 651KB h0
repeat 7
create h1 g1.$ sighting status=seen detail*200=~40
end
crash s0 1555586ms
repeat 21
create h0 g18.$ sighting status=seen text=~30000
wait 2s
end
meet d0 c0 30000ms 7500000B
revoke s0 d0
meet t0 c0 30000ms 7500000B
power h1 4332937ms
heal
