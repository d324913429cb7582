# h5 is under half full, but its fleet has no shelters or vehicles to take a copy back, so it lends none of the room that its own writes need.
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h5
camp c1 h6
camp c2 h8
capacity 465KB h5
existing h2 r1 supply quantity=1000 text=~2762
create h8 r2 person name=Kofi_Mensah status=missing text=~8239
wait 639s
edit h2 r2 status=seen_9
wait 16734us
edit h5 r2 status=seen_11
wait 151194us
move h5 c1
repeat 25
create h5 g14.$ sighting status=seen detail*200=~40
end
move h3 c1
create h6 r6 supply quantity=1000 text=~22163
wait 12896s
