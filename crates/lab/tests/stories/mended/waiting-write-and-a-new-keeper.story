# A write waits for its past, and a keeper goes. The next one must be given the write.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h4
camp c1 h5
camp c1 h6
create h4 r0 sighting name=Kofi_Mensah status=missing text=~171
edit s0 r0 status=seen_2
wait 1310s
power h0 1498123ms
move h6 c0
wait 9283s
create h6 r5 supply quantity=1000 text=~410
wait 4206us
power h1 301789ms
wait 765s
