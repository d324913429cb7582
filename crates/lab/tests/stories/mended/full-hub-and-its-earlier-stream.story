# A full handheld is rolled back, and has no room for the stream that it made before.
camp c0 s0
camp c1 h2
camp c1 h3
camp c1 h4
alone t0
capacity 450KB h2
lose h3
lose h4
create h2 r5 person name=Ana_Ruiz status=missing text=~11367
create s0 r8 roster guest/0=Tomas_Berg text=~5214
meet t0 c1 30000ms 7500000B
wait 1496s
rollback h2 24662123ms
wait 24789us
edit h2 r8 guest/1=Ana_Ruiz
repeat 22
create h2 g39.$ sighting status=seen detail*200=~40
wait 2s
end
heal
