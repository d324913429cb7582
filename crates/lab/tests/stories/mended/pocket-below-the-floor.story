# A lone handheld's log has moved on past its cache, and it has no room for copies of all its records.
camp c0 s0
camp c0 h1
camp c1 s2
camp c1 h3
camp c2 s3
alone t0
capacity 455KB h3
existing s0 r0 person name=Ana_Ruiz status=missing text=~2557
existing s3 r1 roster guest/0=Ivana_Horvat text=~13451
edit h1 r0 text=~10418 round=3
wait 1049804us
move h1 c1
edit s0 r0 -text
repeat 37
create h3 g5.$ sighting status=seen detail*200=~40
wait 2s
end
edit h3 r1 guest/0=Ana_Ruiz
move h3 
heal
