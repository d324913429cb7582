# A wiped drone skips a segment that looked safe, and is the only device with room for its third copy.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 1118KB h1
capacity 787KB d0
existing h1 r1 roster guest/0=Ivana_Horvat text=~4732
repeat 31
create h1 g1.$ sighting status=seen detail*200=~40
end
revoke s0 h0
wipe d0 7270293ms
wait 9h
heal
