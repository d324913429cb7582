# Two trucks share only the middle camp, which has no laptop. A report is lasting on one side, and its edits on the other.
camp a0 s0 h0 h1
camp a1 s1
camp a2 s2
camp middle h2 h3 h4
camp b0 s3 h5 h6
camp b1 s4
camp b2 s5
alone t0 t1
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~2000
repeat 4
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
pass t1 b1
pass t1 b2
wait 6h
end
edit h5 r0 notes=~3000
wait 10s
pass t1 b0
edit h6 r0 place=~500
repeat 8
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 middle
pass t1 middle
pass t1 b0
pass t1 b1
pass t1 b2
wait 6h
end
expect s0 whole r0
expect s1 whole r0
expect s2 whole r0
