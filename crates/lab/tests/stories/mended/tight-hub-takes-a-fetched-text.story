# A hub with a third of its disk free kept that for a log that never grew, and refused a short text that it had sent for.
camp north h0 h1 h2
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 600KB h0 h1 h2
wait 1m
create s0 r0 sighting name=John_Smith status=alive text=~2000
repeat 12
create h0 x0.$ supply detail*300=~40
create h1 x1.$ supply detail*300=~40
create h2 x2.$ supply detail*300=~40
end
heal
repeat 12
create h0 y0.$ supply detail*300=~40
create h1 y1.$ supply detail*300=~40
create h2 y2.$ supply detail*300=~40
end
heal
fetch h2 r0
repeat 3
pass t0 north
pass t0 south
end
pass t0 north
wait 4d
pass t0 north
wait 10m
expect h2 whole r0
