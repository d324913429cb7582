# The headquarters hands a text to the shelters of its own district, and is not one of the three that make it lasting.
camp a0 s0 h0
camp a1 s1
camp a2 s2
camp a3 h1 h2 h3
camp b0 s3
camp b1 s4
camp b2 s5
alone t0 t1
district hills a0 a1 a2 a3 t0
district coast b0 b1 b2 t1
headquarters base s9
create s0 r0 sighting name=Ana_Ruiz text=~900
wait 5m
meet a0 base 1h 100MB
meet a1 base 1h 100MB
meet b0 base 1h 100MB
wait 10m
expect s1 whole r0
expect s3 partial r0
expect s0 custodied r0
meet a2 base 1h 100MB
wait 10m
expect s0 lasting r0
