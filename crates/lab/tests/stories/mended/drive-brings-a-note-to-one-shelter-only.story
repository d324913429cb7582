# Only a drive links two districts. A note that it brings must go on to the other shelters of its record.
camp quay s0 h0
camp dock s1
camp pier s2
camp weir s3
camp mill s4
camp ford s5
alone t0 t1
district coast quay dock pier t0
district hills weir mill ford t1
route t0 quay dock pier
route t1 weir mill ford
existing s3 ana person name=Ana_Ruiz text=~900
wait 1m
repeat 8
drive s0 s3 s0
round
wait 3h
end
edit s1 ana notes=~900
repeat 12
drive s0 s3 s0
round
wait 3h
end
expect s4 whole ana
