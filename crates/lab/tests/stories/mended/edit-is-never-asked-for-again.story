# A record has a text in each of two districts. The road between them closes for 15 days, and the shelters' asks lapse for good.
camp weir s0 h0 h1
camp ford s1
camp mill s2
camp quay s3 h2 h3
camp pier s4
camp dune s5
alone t0 t1 t2
district hills weir ford mill t0
district coast quay pier dune t2
border t1
route t0 weir ford mill
route t1 weir quay
route t2 quay pier dune
wait 1m
create s0 ana person name=Ana_Ruiz status=missing text=~1500
repeat 4
round
wait 3h
end
expect s3 partial ana
edit s3 ana description=~1500
wait 1m
pass t2 quay
pass t2 pier
pass t2 dune
pass t2 quay
pass t1 quay
pass t1 weir
pass t0 weir
pass t0 ford
pass t0 mill
wait 15d
heal 10d
