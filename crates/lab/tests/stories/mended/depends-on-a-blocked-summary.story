# A write depends on one whose body has gone, and whose summary is in a segment that nobody can take.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone d0
alone t1
capacity 503KB h1
existing s0 r1 roster guest/0=Mei_Lin
existing h1 r2 sighting name=Mei_Lin status=missing text=~14050
existing h0 r3 supply quantity=1000 text=~5368
move h0 
create h1 r5 supply quantity=1000 text=~2129
create s0 r6 sighting name=Ivana_Horvat status=missing about=r1 text=~4293
create s0 r9 roster guest/0=Tomas_Berg text=~3945
repeat 9
create h1 g7.$ sighting status=seen detail*200=~40
wait 2s
end
create h1 r10 supply quantity=1000 text=~25675
create s0 r11 sighting name=Mei_Lin status=missing about=r6 text=~9674
meet d0 c0 30000ms 7500000B
wait 17353002us
wipe d0 3379986ms
meet t1 c0 30000ms 7500000B
wipe s0 1s
wait 22752154us
edit s0 r3 quantity+=-383
wait 22009782us
meet t1 c0 23835ms 194105B
wipe s0 101ms
wait 84s
rollback t1 18724515ms
heal
