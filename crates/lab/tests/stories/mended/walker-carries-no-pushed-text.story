# A family reports a person missing in a camp that only a walker serves. The text of a sighting must come unasked.
camp high s0
camp low s1 h0
camp east s2
camp west s3
camp south s4
alone t0
route t0 east west south low
route h0 high low
wait 1m
create s0 report person name=Ana_Ruiz status=missing
repeat 8
round
wait 3h
end
create s2 seen sighting name=Ana_Ruiz status=alive text=~900
repeat 6
round
wait 3h
end
expect s0 whole seen
