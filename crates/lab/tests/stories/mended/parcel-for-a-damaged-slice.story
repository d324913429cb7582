# A keeper's segment is damaged while it is off. It must not pledge a body whose summary was in that.
seed 8000425  # ManyLosses
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 483KB h0
capacity 529KB d0
create h0 r0 sighting name=Ivana_Horvat status=missing text=~3026
lose h1
wait 2897910us
edit h0 r0 text=~10625 round=2
wait 1s
meet t0 c0 1298ms 28138B
edit h0 r0 status=seen_4
repeat 26
create s0 g6.$ sighting status=seen text=~30000
wait 2s
end
edit s0 r0 status=seen_7
read h0 r0
wait 1s
flip h0 2967361ms
meet d0 c0 30000ms 7500000B
meet t0 c0 30000ms 7500000B
heal
