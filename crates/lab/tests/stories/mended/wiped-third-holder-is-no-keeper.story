# A handheld whose receipt is a write's third is wiped, and comes back to a camp that has keepers enough.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h6
alone t0
existing h6 r2 roster guest/0=Mei_Lin text=~344
move h1 c1
wait 19931s
move h0 c1
wait 15185s
wipe h4 9933ms
heal
