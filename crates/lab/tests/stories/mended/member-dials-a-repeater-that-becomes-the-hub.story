# A full hub gives way to its repeater. The only phone that the truck hears dials that one as a repeater, and was never acknowledged.
seed 91001309  # TwoLosses
# [FewShelters]
latency 6077us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c1 h4
camp c2 h5
camp c2 h6
camp c3 h7
camp c3 h8
camp c3 h9
camp c3 h10
camp c3 h11
camp c4 h12
camp c4 h13
alone t0
capacity 1257KB h0
capacity 700KB h1
capacity 946KB h2
capacity 707KB h3
capacity 1106KB h4
capacity 1370KB h5
capacity 665KB h6
capacity 1176KB h7
capacity 1847KB h8
capacity 422KB h9
capacity 1476KB h10
capacity 1946KB h11
capacity 1644KB h12
capacity 411KB h13
existing h0 r0 supply quantity=1000
existing h12 r1 sighting name=Mei_Lin status=missing text=~6704
existing h5 r2 roster guest/0=Mei_Lin text=~20385
existing h13 r3 person name=Ivana_Horvat status=missing text=~22556
camp c0 h14
camp c1 h15
camp c2 h16
camp c3 h17
camp c4 h18
apart h1 s0
deaf h1 h0
deaf h0 h2
apart h2 h1
deaf h3 s0
apart h3 h0
deaf h3 h1
apart h4 s0
deaf h4 h1
deaf h2 h4
late h4
deaf h1 h5
deaf h2 h5
apart h5 h4
apart h6 s0
deaf h6 h0
deaf h6 h1
apart h6 h2
apart h6 h3
apart h7 s0
deaf h7 h0
apart h7 h1
apart h7 h3
deaf h7 h4
deaf h5 h7
apart h7 h6
late h7
apart h8 h2
deaf h8 h4
apart h8 h5
deaf h6 h8
deaf h8 h7
deaf h9 s0
deaf h9 h0
apart h9 h1
deaf h2 h9
deaf h9 h3
apart h9 h4
apart h9 h7
deaf h9 h8
apart h10 h0
apart h10 h1
apart h10 h3
apart h10 h6
apart h10 h7
apart h10 h9
deaf h11 s0
apart h11 h0
apart h11 h1
deaf h2 h11
deaf h5 h11
deaf h6 h11
apart h11 h7
apart h11 h10
late h11
deaf h12 s0
deaf h12 h0
apart h12 h1
deaf h12 h3
deaf h12 h6
deaf h7 h12
apart h12 h8
apart h12 h9
apart h12 h10
apart h12 h11
deaf h13 s0
deaf h13 h0
deaf h13 h1
apart h13 h2
deaf h3 h13
deaf h13 h4
apart h13 h6
deaf h13 h7
deaf h13 h8
deaf h9 h13
deaf h13 h10
apart h13 h12
deaf s0 t0
deaf h0 t0
apart t0 h2
deaf t0 h3
deaf t0 h4
deaf h5 t0
apart t0 h6
deaf h7 t0
deaf h8 t0
deaf t0 h9
apart t0 h10
apart t0 h11
deaf h13 t0
wait 17667ms
edit h6 r0 quantity+=151
wait 17814188us
create h6 r4 person name=Tomas_Berg status=missing
wait 125us
search h6 Omar Haddad
wait 380us
edit h10 r0 text=~22301 round=2
wait 17344711us
meet t0 c2 853ms 69713B
wait 2916556us
list h6 roster
wait 894161us
wait 68s
repeat 15
create h16 g3.$ sighting status=seen text=~30000
wait 2s
end
edit h6 r0 text=~22365 round=4
wait 307us
edit t0 r4 status=seen_5
wait 42882us
create h5 r5 sighting name=Mei_Lin status=missing about=r1
wait 4259us
wait 1145s
repeat 34
create h15 g6.$ sighting status=seen text=~30000
wait 2s
end
edit h15 r2 text=~8872 round=7
wait 5675162us
fetch t0 r4
wait 124159us
read h4 r4
wait 1217us
skew h4 -66792s
wait 428us
meet t0 c1 25852ms 1660B
wait 1557526us
list h4 sighting
wait 1199443us
edit h15 r5 -text
wait 16220915us
wait 3916us
wait 129s
edit h4 r1 text=~3037 round=9
wait 12885us
submit h4 1
wait 336us
meet t0 c1 1272ms 55240B
wait 63161us
hang h4 3632ms
wait 2803us
meet t0 c1 30000ms 7500000B
wait 4852271us
edit t0 r5 status=seen_10
wait 8931319us
hang h4 6666ms
wait 4186062us
search h15 Tomas Berg
wait 749us
meet t0 c1 390ms 27361B
wait 4124us
meet t0 c1 30000ms 7500000B
wait 579629us
wait 4s
edit h17 r2 -guest/2
wait 4671us
read t0 r3
wait 6798us
create h7 r6 person name=Ivana_Horvat status=missing text=~25956
wait 992us
read h12 r0
wait 4265us
fetch h17 r2
wait 99489us
create h7 r7 person name=Ana_Ruiz status=missing text=~13402
wait 966us
edit h7 r3 -text
wait 23318us
edit h9 r0 quantity+=406
wait 824us
fetch h17 r2
wait 1364us
create h7 r8 person name=Ana_Ruiz status=missing text=~26226
wait 1314us
search h5 Ivana Horvat
wait 91482us
wait 65748us
fetch h13 r7
wait 98308us
wait 4005s
edit h17 r0 text=~4088 round=14
wait 382us
edit h17 r2 text=~2909 round=15
wait 812us
read h7 r3
wait 13855us
edit h1 r0 quantity+=395
wait 12657us
edit h17 r8 -text
wait 456us
read h1 r0
wait 24489us
edit h8 r5 notes=~4495 status=noted_18
wait 15638us
wait 661s
lose h12
wait 22087us
fetch h18 r0
wait 7708448us
edit h13 r0 quantity+=209
wait 298us
create h18 r9 roster guest/0=Mei_Lin
wait 495641us
edit h18 r0 quantity+=369
wait 413us
edit h13 r1 notes=~10587 status=noted_21
wait 179911us
read t0 r4
wait 1s
rollback t0 127925ms
wait 1ms
read t0 r4
wait 17925us
create h18 r10 roster guest/0=Ana_Ruiz
wait 57228us
create h13 r11 sighting name=Kofi_Mensah status=missing about=r0 text=~5710
wait 364us
wait 1291us
read h6 r2
wait 665us
edit h6 r10 guest/2=Kofi_Mensah
wait 172us
search h5 Omar Haddad
wait 364us
submit h16 1
wait 529777us
create h16 r12 sighting name=Mei_Lin status=missing about=r6 text=~2284
wait 462641us
wait 2173s
create t0 r13 roster guest/0=Tomas_Berg
wait 250us
create h10 r14 person name=Kofi_Mensah status=missing
wait 1036us
edit h10 r13 guest/1=Kofi_Mensah
wait 10499us
create h17 r15 roster guest/0=Ivana_Horvat text=~16442
wait 2288us
read s0 r4
wait 1100us
wait 554us
hang h11 8059ms
wait 17845us
read h9 r3
wait 78643us
wait 63s
declare-lost s0 h12
wait 1575us
meet t0 c1 907ms 795B
wait 146105us
read h4 r4
wait 2661698us
read h4 r15
wait 34163us
edit h4 r13 guest/1=Ana_Ruiz
wait 132181us
list h4 roster
wait 16033us
move h4 c4
wait 1165554us
edit h15 r1 notes=~17406 status=noted_25
wait 137us
meet t0 c1 30000ms 7500000B
wait 455us
wait 967us
edit h15 r3 status=seen_26
wait 1283349us
edit t0 r0 quantity+=-430
wait 105us
edit h15 r0 text=~13151 round=28
wait 2218346us
hang t0 13630ms
wait 224us
create h18 r16 person name=Ana_Ruiz status=missing text=~2990
wait 1076582us
read h15 r1
wait 60198us
meet t0 c1 30000ms 7500000B
wait 15121us
edit h10 r0 quantity+=30
wait 91373us
meet t0 c1 254ms 963B
wait 2568us
wait 60s
wait 9h
heal
repeat 5
heal
end
repeat 17
create h8 g30.$ sighting status=seen detail*200=~40
wait 2s
end
move h9 c2
wait 226us
wait 626840us
wait 217us
move h6 c2
wait 24026us
release h6 r8
wait 142us
wait 4714808us
edit h9 r2 text=~7022 round=31
wait 250us
wait 1543us
search h15 Mei Lin
wait 16919047us
edit h18 r4 status=seen_32
wait 2754us
read h15 r6
wait 13228054us
skew t0 386693s
wait 8403478us
create t0 r17 supply quantity=1000 text=~25109
wait 39147us
meet c2 c1 30000ms 7500000B
wait 204us
edit h15 r0 quantity+=398
wait 627431us
wait 35325us
edit h18 r1 status=seen_34
wait 2675699us
edit h4 r17 quantity+=-205
wait 17268526us
wait 2s
wait 9h
heal
