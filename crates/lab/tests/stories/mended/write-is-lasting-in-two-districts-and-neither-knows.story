# A phone is posted to another district just after a write, and only links remain. The headquarters passes the text to
# three shelters in two districts, and stops. The phone's hub has the text too, and must ask for the other district's receipt.
seed 14
camp c0 s0 h0 h1
camp c1 s1 h2 h3
camp c2 s2 h4 h5
camp c3 s3 h6 h7
camp c4 s4 h8 h9
camp c5 s5 h10 h11
camp c6 h12 h13
alone t0
headquarters base s9
district hills c0 c1 c2 c6
district coast c3 c4 c5 t0
wait 1m
meet c0 base 1m 20MB
meet c2 base 1m 20MB
create h10 r1 sighting status=seen text=~400
wait 1s
move h10 c2
wait 10m
meet c0 base 2d 2000MB
meet c1 base 2d 2000MB
meet c2 base 2d 2000MB
meet c3 base 2d 2000MB
meet c4 base 2d 2000MB
meet c5 base 2d 2000MB
meet c6 base 2d 2000MB
wait 47h
expect h10 lasting r1
