# A copy that a truck lost is made again.
camp c0 s0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
existing h1 r3 supply quantity=1000 text=~342
wipe t0 1s
heal
