# A small device takes as much of a bulky log as fits.
camp c0 h0
camp c1 s2
camp c1 h2
alone t1
capacity 702KB h0
create h0 r0 sighting name=Ana_Ruiz status=missing text=~8836
repeat 21
create s2 g2.$ sighting status=seen detail*200=~40
end
edit h2 r0 text=~4182 round=25
heal
