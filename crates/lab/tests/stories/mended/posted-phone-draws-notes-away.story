# A phone from the hills is posted to the far end of the coast. That camp must not take itself for the way to the hills, or
# its notes on the hills' records would stay there until somebody asked for them, days later.
camp weir s0 h0
camp ford s1
camp mill s2
camp quay s3
camp pier s4
camp cove s6
camp dune s5
alone t0 t1 t2 t3 t4
district hills weir ford mill t0
district coast quay pier cove dune t2 t3 t4
border t1
route t0 weir ford mill
route t1 weir quay
route t2 quay pier
route t3 pier cove
route t4 cove dune
wait 1m
create s0 r0 person name=Ana_Ruiz text=~500
repeat 5
round
wait 1h
end
expect s5 partial r0
move h0
wait 2h
move h0 dune
wait 10m
edit s5 r0 notes=~400
repeat 12
round
wait 3h
end
expect s0 whole r0
