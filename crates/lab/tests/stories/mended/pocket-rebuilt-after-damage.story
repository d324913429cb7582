# A repair empties the cache of a handheld that its own writes nearly fill. It must not pass for full meanwhile.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
capacity 681KB h2
repeat 34
create h2 g1.$ sighting status=seen detail*200=~40
wait 2s
end
lose h0
truncate h2 8737ms
wait 20242106us
create h1 r6 roster guest/0=Ana_Ruiz text=~27828
wait 200s
