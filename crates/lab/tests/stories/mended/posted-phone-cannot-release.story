# A wiped phone takes its lasting record back in another district. It hears no receipts there, so its release is refused.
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
create h4 ana sighting name=Ana_Ruiz text=~5000
repeat 4
round
wait 3h
end
expect h4 lasting ana
wipe h4 1m
move h4 weir
wait 5m
repeat 5
round
wait 1d
end
release h4 ana
wait 1d
move h4
wait 1d
expect h4 unavailable ana
