# A drone lets go and is destroyed, and then one of the trucks that relieved it is wiped.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
alone t1
create s0 r4 person name=Mei_Lin status=missing text=~6178
lose h0
power h1 6295086ms
meet t1 c0 30000ms 7500000B
meet t0 c0 30000ms 7500000B
meet d0 c0 30000ms 7500000B
wait 4448s
lose d0
wipe t1 3976232ms
heal
