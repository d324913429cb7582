# A hub forgets the oldest names first, but keeps its own camp's records longest. A shelter's report was
# taken to have nothing new about such a record, so its name never came back.
camp north h0 h1 h2 h3
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 8MB h0 h1 h2
wait 1m
create h3 r0 sighting name=Ana_Ruiz status=alive
wait 10s
heal
move h3 east
heal
repeat 800
create s0 hall$ roster guest/*60=~20
pass t0 south
pass t0 east
pass t0 west
pass t0 north
end
heal
send-out h2 Ana Ruiz
heal
expect h2 finds Ana Ruiz
