# The way from the dune to the hills with the fewest hand-overs is by a drone, which stops coming. A note must then go round
# by the pier, though that camp is no nearer.
camp weir s0
camp ford s1
camp mill s2
camp quay s3
camp pier s4
camp dune s5
camp cove s6
camp reef s7
alone t0 t1 t2 t3 t4 d0
district hills weir ford mill t0
district coast quay pier dune cove reef t2 t3 t4 d0
border t1
route t0 weir ford mill
route t1 weir quay
route t2 quay pier
route t3 pier dune
route t4 dune cove reef
route d0 quay dune
wait 1m
create s0 r0 person name=Ana_Ruiz text=~500
repeat 4
round
wait 1h
end
expect s5 partial r0
route d0 quay
edit s5 r0 notes=~400
pass t4 dune
pass t4 cove
pass t4 reef
pass t4 dune
repeat 8
round
wait 3h
end
expect s0 whole r0
