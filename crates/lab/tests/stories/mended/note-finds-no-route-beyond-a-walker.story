# A note is written two districts from its record, and the last stretch is a phone's walk.
camp quay s0
camp dock s1
camp pier s2
camp town s3 h0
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
route h0 crag town
existing s6 ana person name=Ana_Ruiz text=~900
wait 1m
repeat 12
round
wait 3h
end
edit s1 ana notes=~900
repeat 12
round
wait 3h
end
expect s7 whole ana
