# A write names places that went with two damaged disks, but nothing that it saw is lost.
seed 42889
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
existing s1 r0 roster guest/0=Ivana_Horvat text=~788
existing s0 r3 sighting name=Tomas_Berg status=missing text=~294
wait 5682ms
submit s1 0
create h2 r5 supply quantity=1000
wait 24429us
truncate h2 394ms
truncate s1 6759634ms
heal
