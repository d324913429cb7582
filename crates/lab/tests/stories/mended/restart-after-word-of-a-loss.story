# A truck made a body lasting and let go of it. Its first shelter heard that another was lost, restarted, and sat on it for 8 hours.
camp c0 s0 h0 h1
camp c1 s1
camp c2 s2
camp c3 s3
alone t0
create s0 r0 person name=Ana_Ruiz status=missing
heal
create s0 r1 person name=Mei_Lin status=missing text=~3000
wait 1m
pass t0 c0
pass t0 c1
pass t0 c2
wait 40m
lose s1
declare-lost s0 s1
wait 1m
crash s0 10s
wait 1m
pass t0 c2
pass t0 c0
pass t0 c3
expect s3 whole r1
