# A write that one vehicle has just placed is not handed to the next.
camp c0 s0
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 s1
alone t0
alone d0
capacity 668KB h5
existing s1 r0 person name=Omar_Haddad status=missing text=~5429
repeat 26
create h5 g14.$ sighting status=seen text=~30000
wait 2s
end
move h5 
edit h5 r0 status=seen_43
repeat 29
create s1 g51.$ sighting status=seen detail*200=~40
end
heal
