# One shelter, one drone and a camp of three phones, all of 8 MB. Nobody can ever let go of anything, so the drone and the
# phones fill for good. What the camp writes afterwards must still reach the shelter whole, and news must still come back.
camp base s0
camp hill h0 h1 h2
alone d0
capacity 8MB h0 h1 h2 d0
wait 1m
repeat 55
create h0 a$ sighting status=seen text=~30000
create h1 b$ sighting status=seen text=~30000
create h2 c$ sighting status=seen text=~30000
create s0 d$ sighting status=seen text=~30000
create s0 e$ sighting detail*200=~40
create s0 f$ sighting detail*200=~40
create s0 g$ sighting detail*200=~40
create s0 i$ sighting status=seen text=~30000
wait 10s
pass d0 hill
pass d0 base
wait 4h
end
expect h0 refused-carries
repeat 10
create h1 late$ sighting name=Ana_Ruiz text=~20000
create s0 news$ sighting name=Mei_Lin detail*200=~40
end
edit s0 a0 status=found
repeat 10
pass d0 hill
pass d0 base
wait 6h
end
expect s0 whole a54
expect s0 whole late9
expect h0 shows a0 status found
heal
