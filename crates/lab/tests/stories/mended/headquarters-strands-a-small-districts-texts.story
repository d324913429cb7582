# Hills has one laptop, no road is open, and every laptop reaches the headquarters. The text must go on to Coast's laptops.
camp crag s0 h0 h1
camp quay s1
camp dune s2
camp cove s3
alone t0
headquarters base s4
route t0 quay
district hills crag
district coast quay dune cove t0
linked crag quay dune cove
wait 1m
create h0 ana sighting name=Ana_Ruiz text=~1000
repeat 4
round
wait 1h
end
expect h0 lasting ana
