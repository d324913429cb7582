# Two camps have a shelter, and no link ever returns. A write is lasting at those two.
camp a0 s0 h0
camp a1 s1
alone t0
headquarters base s9
create h0 r0 sighting name=Ana_Ruiz text=~900
heal
expect h0 lasting r0
