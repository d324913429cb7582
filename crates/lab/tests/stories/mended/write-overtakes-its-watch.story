# h0's repeater hangs, so its write reaches the laptop by the drone, ahead of its request to watch that record.
radio 30KB
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
alone d0
deaf h0 s0
wait 10096258us
hang h1 13657ms
meet d0 c0 30000ms 7500000B
create s1 r1 roster guest/0=Ana_Ruiz text=~15423
create h0 r2 person name=Mei_Lin status=missing text=~8314
wait 10352s
edit h0 r2 status=seen_6
edit h0 r1 -guest/0
create h0 r4 roster guest/0=Omar_Haddad text=~23156
