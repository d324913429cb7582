# A full handheld's own write still gets out.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
alone t0
capacity 694KB h0
create h1 r0 sighting name=Mei_Lin status=missing text=~1515
repeat 37
create h2 g4.$ sighting status=seen text=~30000
end
wait 26s
create h0 r6 sighting name=Ana_Ruiz status=missing about=r0 text=~25287
move h0 
heal
