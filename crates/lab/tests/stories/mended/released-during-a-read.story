# A record is released while a read of it is on its way to the hub.
camp c0 s0
camp c0 h3
camp c0 h4
camp c0 h5
create h5 r0 sighting name=Mei_Lin status=missing text=~723
create h4 r1 sighting name=Tomas_Berg status=missing about=r0 text=~213
wait 12152s
edit h3 r0 status=seen_10
wait 1174s
edit h3 r1 status=seen_14
read h3 r0
release h3 r0
