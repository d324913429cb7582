# The only device with room for a third copy has skipped its summary.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h3
camp c2 h6
camp c3 s1
alone t0
alone d0
alone t1
capacity 404KB h0
capacity 1423KB h1
meet t1 c0 30000ms 7500000B
repeat 27
lose h6
meet t1 c3 30000ms 7500000B
create h1 g22.$ sighting status=seen text=~30000
wait 2s
end
move h0 c1
revoke s0 t1
declare-lost s0 s1
declare-lost s0 d0
heal
