# A wiped drone is half empty, and the first bundle that needs a third copy does not fit.
ragged
latency 23115us
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 457KB h0
capacity 524KB d0
meet d0 c0 30000ms 7500000B
create s0 r0 roster guest/0=Ana_Ruiz text=~3098
wait 2723517us
create s0 r1 sighting name=Tomas_Berg status=missing about=r0
edit h0 r1 text=~6326 round=1
create s0 r2 roster guest/0=Omar_Haddad text=~22080
revoke s0 h1
create s0 r3 roster guest/0=Mei_Lin
wait 1844s
create s0 r4 sighting name=Kofi_Mensah status=missing about=r1 text=~5955
meet t0 c0 30000ms 7500000B
create h0 r5 supply quantity=1000 text=~10992
create h0 r6 sighting name=Ana_Ruiz status=missing about=r3 text=~4726
create h0 r8 sighting name=Omar_Haddad status=missing about=r0 text=~1640
create h0 r9 supply quantity=1000 text=~2263
edit h0 r1 notes=~21120 status=noted_13
wait 26836297us
wipe s0 1s
create h0 r10 roster guest/0=Omar_Haddad
wait 20367017us
truncate d0 19512068ms
meet t0 c0 30000ms 7500000B
create s0 r11 supply quantity=1000 text=~15464
edit s0 r8 status=seen_15
wipe d0 1s
wait 19029540us
edit s0 r1 text=~20419 round=20
edit s0 r8 notes=~5052 status=noted_22
move d0 c0
edit h0 r4 status=seen_25
repeat 16
create s0 g26.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c0 30000ms 7500000B
wait 7798354us
create h0 r15 sighting name=Omar_Haddad status=missing about=r0 text=~3303
submit h0 1
edit s0 r0 guest/1=Ivana_Horvat
edit s0 r4 name=Kofi_Mensah
wait 1341440us
create s0 r16 roster guest/0=Omar_Haddad text=~13096
edit h0 r0 text=~5630 round=30
heal
