# The copy that must be made again is on the laptop that is not its camp's hub.
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
camp c1 s2
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c2 s3
camp c2 h7
camp c3 s4
camp c3 s5
alone t1
existing h5 r3 roster guest/0=Mei_Lin text=~147
power s0 34322ms
meet c2 c0 30000ms 7500000B
pause s1 165375ms
wait 1229s
lose s2
declare-lost s0 s2
wait 1101s
crash s0 41ms
wait 9h
heal
