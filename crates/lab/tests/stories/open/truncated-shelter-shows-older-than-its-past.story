# fails: Broken (Dependencies)
# A shelter shows an edit, and damage then takes the last copy of the earlier edit that it depends on.
seed 2  # ManyLosses
latency 460us
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c2 s2
camp c2 s3
camp c2 h5
camp c2 h7
camp c3 s4
camp c4 s5
camp c4 h10
alone t0
existing h7 r0 person name=Ivana_Horvat status=missing text=~131
existing s4 r1 supply quantity=1000
existing h5 r2 sighting name=Mei_Lin status=missing text=~633
existing h10 r3 roster guest/0=Ana_Ruiz text=~225
wait 25599ms
edit h3 r2 status=seen_1
wait 985us
meet t0 c1 30000ms 7500000B
edit h3 r1 quantity+=-69
create h2 r4 roster guest/0=Kofi_Mensah
wait 70490us
lose h3
read s1 r1
wait 1s
truncate s1 29452661ms
wipe h2 33098ms
wipe t0 1s
heal
