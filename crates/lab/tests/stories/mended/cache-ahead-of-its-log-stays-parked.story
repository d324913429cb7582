# A lone full phone's cache is ahead of its log. It must follow the log once a drive has brought that level.
by-drive
camp c0 s0
camp c0 h0
camp c0 h1
capacity 678KB h0
repeat 38
create h0 g2.$ sighting status=seen text=~30000
end
create h0 r3 roster guest/0=Tomas_Berg text=~4257
wait 74s
create h1 g7.$ sighting status=seen detail*200=~40
wait 3303s
move h0 
edit h1 r3 guest/2=Mei_Lin
heal
