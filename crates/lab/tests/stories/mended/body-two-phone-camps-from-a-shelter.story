# In one district, the only way to the only shelter is by three trucks, which meet only at camps with no laptop.
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h4
camp c2 h6
camp c3 h7
alone t0
camp c4 h8
camp c4 h9
camp c4 h10
camp c5 h12
camp c6 h15
alone t1
alone t2
create h10 r0 roster guest/0=Ivana_Horvat text=~645
move h2 c7
route t0 c4 c5 c6 c7
meet t0 c4 30000ms 7500000B
route t1 c0 c1 c2 c3
route t2 c6 c0
heal 20d
