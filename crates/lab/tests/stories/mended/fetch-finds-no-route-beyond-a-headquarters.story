# A shelter fetches a text from two districts away, and only a headquarters crosses the last border.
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
headquarters base s9
linked town crag
wait 1m
create s6 bo person name=Bo_Lind
repeat 4
round
wait 3h
end
create s6 ana person name=Ana_Ruiz text=~900
repeat 6
round
wait 3h
end
expect s0 partial ana
fetch s0 ana
repeat 8
round
wait 3h
end
expect s0 whole ana
