# The other shelters have a write only through its edition, and have taken a later segment of its stream.
# A write that needs another district's shelters reaches only two. The others get its edition, and never its segment.
seed 1013  # None
# [Publisher, WrongSide]
latency 299us
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
district v0 c0 t0
camp c1 s1
camp c2 s2
camp c2 h2
camp c2 h3
camp c3 s3
camp c3 h4
camp c3 h5
alone t1
district v1 c1 c2 c3 
alone t2
existing s1 r0 roster guest/0=Ivana_Horvat
existing h1 r1 person name=Mei_Lin status=missing text=~1275
wait 62445ms
route t0 c0 c2
route t1 c1 c3
route t2 c1 c2
read s1 r0
wait 288us
create s1 r2 sighting name=Kofi_Mensah status=missing about=r0 text=~990
wait 9281us
edit s1 r0 guest/0=Ivana_Horvat
wait 148us
read s1 r2
wait 1s
read s1 r0
wait 18006us
wait 266us
submit s1 0
wait 247781us
wait 3115s
round
wait 23m
round
wait 40m
submit h4 1
wait 298489us
edit h5 r0 guest/1=Tomas_Berg
wait 516us
read s2 r2
wait 1s
read s2 r0
wait 468us
create h5 r3 person name=Mei_Lin status=missing text=~288
wait 7588us
search h5 Mei Lin
wait 261us
edit h4 r1 text=~140 round=3
wait 2545241us
wait 622us
read h4 r3
wait 210us
wait 1s
round
wait 260m
round
wait 88m
fetch h0 r3
wait 2216456us
read h0 r2
wait 1s
read h0 r0
wait 2299us
edit h0 r2 status=seen_4
wait 758us
wait 1823us
edit h0 r2 status=seen_5
wait 3670us
wait 984241us
list h5 roster
wait 22006us
fetch h1 r0
wait 267us
wait 263263us
search h1 Ivana Horvat
wait 3700us
list h0 roster
wait 4997491us
search s0 Tomas Berg
wait 5431us
wait 42611us
read s0 r1
wait 3920us
wait 20659946us
wait 143us
edit s3 r0 text=~93 round=6
wait 55299us
list h4 roster
wait 2784526us
edit s3 r1 status=seen_7
wait 114378us
wait 1s
round
wait 248m
meet c1 c3 30000ms 7500000B
wait 5237us
wait 76087us
read h4 r2
wait 1s
read h4 r0
wait 74724us
wait 4602s
round
wait 279m
round
wait 427m
move h2 c3
wait 1804571us
wait 973100us
move h3 
wait 1007us
edit s2 r0 -guest/0
wait 964169us
submit s2 1
wait 741254us
wait 2542s
round
wait 98m
create s1 r4 roster guest/0=Mei_Lin text=~145
edit s1 r0 -guest/0
wait 3976ms
create s1 r5 sighting name=Omar_Haddad status=missing about=r0 text=~920
edit s1 r1 status=seen_10
wait 114ms
create s1 r6 sighting name=Ivana_Horvat status=missing about=r0
edit h4 r4 text=~1471 round=11
wait 5312ms
create s1 r7 supply quantity=1000 text=~418
edit s1 r7 quantity+=113
wait 6706ms
create s1 r8 roster guest/0=Kofi_Mensah text=~184
edit s1 r6 status=seen_13
wait 60ms
create s1 r9 supply quantity=1000 text=~78
edit s1 r2 text=~449 round=14
wait 106ms
create s1 r10 sighting name=Kofi_Mensah status=missing about=r9 text=~288
edit h3 r5 status=seen_15
wait 49ms
create s1 r11 person name=Ana_Ruiz status=missing text=~904
edit s1 r1 status=seen_16
wait 14ms
meet t2 c1 30s 7.5MB
wait 18ms
wipe s1 23239869ms
route t0 c0 c2
route t1 c1 c3
route t2 c1 c2
create h0 r12 roster guest/0=Ana_Ruiz text=~85
wait 179820us
edit s2 r0 guest/0=Omar_Haddad
wait 5383us
edit s2 r0 text=~158 round=18
wait 1083303us
submit s2 1
wait 1593us
wait 22s
round
wait 187m
meet c3 c0 30000ms 7500000B
wait 38730us
read h1 r1
wait 219us
edit h1 r0 text=~119 round=19
wait 2934us
wait 651s
round
wait 21m
round
wait 247m
create h5 r13 person name=Tomas_Berg status=missing
wait 52812us
wait 250us
move h3 c0
wait 975439us
submit h2 0
wait 21017245us
edit h5 r2 status=seen_20
wait 2399us
edit s3 r0 text=~966 round=21
wait 192us
wait 893s
round
wait 82m
edit h4 r6 status=seen_22
wait 33318us
meet t1 c3 30000ms 7500000B
wait 99215us
meet t1 c3 7819ms 991B
wait 87485us
read h2 r1
wait 603us
meet c2 c3 1893ms 1634B
wait 1774us
meet t2 t1 1267ms 737B
wait 2463us
edit h5 r5 status=seen_23
wait 133us
meet t1 c3 30000ms 7500000B
wait 2196us
edit h5 r6 name=Omar_Haddad
wait 411us
search s3 Ana Ruiz
wait 56653us
search h5 Kofi Mensah
wait 175us
move h5 c2
wait 1505us
edit s3 r1 status=seen_25
wait 2707us
wait 2598s
round
wait 116m
read h5 r2
wait 1s
read h5 r0
wait 2883us
edit h5 r4 text=~307 round=26
wait 9416us
fetch s3 r0
wait 146685us
wait 529us
create h5 r14 sighting name=Tomas_Berg status=missing about=r2 text=~1162
wait 9964us
create s2 r15 person name=Mei_Lin status=missing text=~400
wait 2052us
meet t0 c2 30000ms 7500000B
wait 514029us
edit s2 r13 status=seen_27
wait 1064us
read h5 r12
wait 122us
edit h5 r0 guest/1=Tomas_Berg
wait 28878us
wait 233us
edit s2 r5 text=~94 round=29
wait 185us
meet t2 c2 30000ms 7500000B
wait 3029us
list h0 roster
wait 112us
create h5 r16 sighting name=Mei_Lin status=missing about=r5 text=~1417
wait 29021us
search h5 Omar Haddad
wait 162806us
edit h5 r0 -guest/2
wait 10628us
meet t2 c2 30000ms 7500000B
wait 7165us
meet t0 c2 30000ms 7500000B
wait 21648us
wait 451s
round
wait 55m
round
wait 158m
round
wait 757m
round
wait 60m
submit s1 1
wait 113us
wait 124us
meet t2 c1 2075ms 2113B
wait 1813us
create s1 r17 person name=Ivana_Horvat status=missing text=~478
wait 394us
edit s1 r16 status=seen_31
wait 459us
list s3 roster
wait 7954us
wait 15554us
release s1 r3
wait 2573us
wait 3903us
read s1 r7
wait 1246us
edit s1 r12 guest/0=Tomas_Berg
wait 4459us
edit s1 r13 -text
wait 3363us
read s1 r5
wait 1s
read s1 r0
wait 190us
read s1 r7
wait 43266us
create s1 r18 roster guest/0=Ana_Ruiz text=~219
wait 315us
create s1 r19 supply quantity=1000 text=~139
wait 22051us
wait 2552us
wait 9s
move h2 c2
wait 3199456us
release h4 r2
wait 80227us
meet c1 c3 17019ms 1814B
wait 200us
read s2 r1
wait 693770us
create h4 r20 supply quantity=1000 text=~114
wait 1552191us
read h4 r9
wait 19588us
submit h4 1
wait 3652us
create h4 r21 roster guest/0=Ana_Ruiz text=~608
wait 339us
list s3 person
wait 312284us
edit h4 r0 guest/1=Mei_Lin
wait 6508us
wait 93577us
wait 2508925us
wait 24240us
edit s1 r7 text=~432 round=35
wait 766731us
wait 201s
wait 9h
route t0 c0 c2
route t1 c1 c3
route t2 c1 c0
heal 20d
