# A hub has started its log again, and only its keepers have the old stream.
camp c1 s1
camp c2 h6
camp c2 h7
camp c2 h8
camp c2 h9
camp c3 s2
camp c3 h11
alone t0
capacity 666KB h6
capacity 630KB h7
capacity 670KB h8
existing h6 r0 sighting name=Tomas_Berg status=missing text=~5929
repeat 37
create h11 g1.$ sighting status=seen detail*200=~40
end
wait 521s
repeat 25
create h8 g10.$ sighting status=seen text=~30000
create s2 g11.$ sighting status=seen detail*200=~40
end
meet t0 c3 30000ms 7500000B
edit h6 r0 text=~13852 round=19
wait 3806919us
meet t0 c2 30000ms 7500000B
wait 2267349us
move h9 c1
wait 71s
meet t0 c2 30000ms 7500000B
create h6 r12 person name=Ana_Ruiz status=missing
wait 352050us
meet t0 c1 30000ms 7500000B
wait 1s
wipe t0 25718ms
heal
