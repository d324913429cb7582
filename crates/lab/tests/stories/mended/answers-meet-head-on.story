# Two camps with no laptop lie on the road between two districts. Each phone fills with answers that the other refuses.
camp weir s0
camp ford s1
camp mill s2
camp moor h0
camp reef h1
camp quay s3
camp pier s4
camp dune s5
alone t0 t1 t2
district hills weir ford mill moor t0
district coast quay pier dune reef t2
border t1
capacity 1MB h0 h1
route t0 weir ford mill moor
route t1 moor reef
route t2 quay pier dune reef
wait 1m
repeat 80
create s0 a$ person name=Ana_$ text=~500
create s3 b$ person name=Bo_$ text=~500
end
repeat 20
round
wait 3h
end
expect s0 partial b79
expect s3 partial a79
repeat 80
edit s0 b$ notes=~50000
edit s3 a$ notes=~50000
end
heal 10d
