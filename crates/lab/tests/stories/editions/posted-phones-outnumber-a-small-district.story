# Two phones from the north become hubs in the delta. Its truck and its shelter once joined the north, and were cut off.
camp a1 s0 h0 h1 h2 h3
camp a2 s1
camp a3 s2
camp port s3 h4 h5
alone t0 t1 t2
district north a1 a2 a3 t0
district delta port t1
border t2
route t0 a1 a2 a3
route t2 a1 port
route t1 port reed marsh
wait 1m
move h2 reed
move h3 marsh
repeat 5
round
wait 12h
end
create h2 r0 sighting name=Ana_Ruiz text=~900
heal 3d
