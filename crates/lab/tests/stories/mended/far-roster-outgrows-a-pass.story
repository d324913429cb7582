# Each of a roster's texts carries a proof as long as the rest of its writer's run, so 60 KB of text does not fit in a pass of 500 KB.
camp weir s0 h0 h1
camp ford s1
camp mill s2
camp quay s3 h2 h3 h4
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
create s3 stadium roster place=Stadium
wait 1s
repeat 300
edit s3 stadium note/$=~200
end
wait 1m
pass t1 quay
pass t1 weir
expect s0 partial stadium
fetch s0 stadium
meet t1 weir 30s 500KB
wait 2m
meet t1 quay 30s 500KB
wait 2m
meet t1 weir 30s 500KB
wait 2m
expect s0 whole stadium
