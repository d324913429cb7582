# A parked drone is the only third device.
camp c2 s2
camp c2 h6
camp c2 h7
camp c2 h8
camp c3 s3
camp c3 h9
alone d0
existing s2 r0 roster guest/0=Mei_Lin text=~1169
create s2 r4 person name=Ana_Ruiz status=missing
wait 1451971us
create h8 r7 person name=Ivana_Horvat status=missing text=~120
move d0 c3
move h9 
wait 4859826us
move h8 c3
edit h8 r0 text=~90 round=31
wait 178s
