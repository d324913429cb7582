# With no third holder on its route, a full truck must refuse more text. The name still crosses, and the text follows
# once a phone has come, even to the far camp.
camp a s0
camp b s1
alone t0 h0
capacity 1MB t0
wait 1m
repeat 100
create s0 old$ sighting text=~12000
pass t0 a
pass t0 b
end
create s0 last sighting name=Ana_Ruiz text=~12000
repeat 10
pass t0 a
pass t0 b
wait 12h
end
expect s1 finds Ana Ruiz
move h0 b
repeat 90
pass t0 a
pass t0 b
wait 6h
end
expect s1 whole last
