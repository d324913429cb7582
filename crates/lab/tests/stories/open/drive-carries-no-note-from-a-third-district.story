# fails: "expect s7 whole ana"
# A note is written two districts from its record. Trucks bring it to the district between, and only a drive goes on.
camp quay s0
camp dock s1
camp pier s2
camp town s3
camp mill s4
camp ford s5
camp crag s6
camp tarn s7
camp moor s8
alone t0 t1 t2 t3
district coast quay dock pier t0
district plain town mill ford t1
district hills crag tarn moor t2
border t3
route t0 quay dock pier
route t1 town mill ford
route t2 crag tarn moor
route t3 quay mill
wait 1m
create s6 ana person name=Ana_Ruiz text=~900
repeat 8
drive s6 s3
round
wait 3h
end
edit s1 ana notes=~900
repeat 12
drive s3 s6
round
wait 3h
end
expect s7 whole ana
