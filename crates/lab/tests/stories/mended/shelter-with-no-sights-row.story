# A shelter's write is made with no record of what it had shown, and one of the places before it is lost.
seed 1018342  # ManyLosses
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c2 s1
camp c2 h5
camp c2 h6
camp c3 h7
alone t0
alone d0
existing h7 r0 sighting name=Omar_Haddad status=missing text=~5637
existing h1 r1 supply quantity=1000 text=~3206
wait 6836ms
create s1 r2 sighting name=Tomas_Berg status=missing about=r1 text=~8110
move h5 
create s1 r3 roster guest/0=Ivana_Horvat text=~9318
meet t0 c2 30000ms 7500000B
wait 10185us
move h6 
edit s1 r2 status=seen_4
wait 4801us
wait 1148s
edit s1 r0 name=Kofi_Mensah
wait 148us
flip s1 479ms
wait 68s
wait 6795us
create s1 r6 supply quantity=1000 text=~2113
wait 4390s
power s1 42542ms
wait 2054us
wait 3s
wait 29910036us
wait 2282101us
wait 65426us
wait 4477201us
wait 1s
wait 1ms
wait 607164us
wait 1s
wait 201717us
wait 2249us
edit s1 r0 status=seen_17
wait 513us
submit s1 0
wait 153555us
edit s1 r0 status=seen_18
wait 33617us
create s1 r10 supply quantity=1000
wait 4522us
wait 1s
truncate s1 288460ms
heal
