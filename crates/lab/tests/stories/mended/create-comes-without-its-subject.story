# A record is edited before its create comes, and the hub has no copy of what it is about.
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c2 s2
alone t0
alone d0
capacity 1293KB h3
capacity 1034KB h4
existing h4 r1 roster guest/0=Ana_Ruiz text=~10853
create s2 r4 sighting name=Mei_Lin status=missing about=r1 text=~10576
repeat 32
create h3 g10.$ sighting status=seen text=~30000
wait 2s
end
lose s1
edit h3 r4 status=seen_14
meet t0 c1 30000ms 7500000B
wait 137s
meet d0 c1 30000ms 7500000B
meet d0 c2 1850ms 76258B
wait 1378461us
read h3 r4
read h3 r1
heal
read h3 r4
wait 1s
read h3 r1
