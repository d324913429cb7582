# A district is left with two shelters after its texts were lasting, so they go abroad, where only their cores are.
camp a0 s0 h0
camp a1 s1
camp a2 s2
camp b0 s3 h1
camp b1 s4
camp b2 s5
alone t0 t1 t2
district hills a0 a1 a2 t0
district coast b0 b1 b2 t1
border t2
wait 1m
repeat 5
create s0 r$ sighting name=Guest_Number$ text=~1500
end
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 a0
expect s0 lasting r0
pass t2 a0
pass t2 b0
pass t2 b1
expect s3 partial r0
lose s2
declare-lost s0 s2
pass t2 a0
pass t2 b0
pass t2 a0
pass t2 b0
expect s3 whole r0
