# The truck has shown nothing of others', though its own text has been replaced. It then edits a record that it has no copy of.
camp c0 s1
camp c0 h1
alone t0
create h1 r0 supply quantity=1000 text=~8041
edit t0 r0 text=~10257 round=1
meet t0 c0 30000ms 7500000B
wait 10352s
create t0 r3 supply quantity=1000 text=~1663
edit s1 r0 text=~2929 round=8
wait 242s
meet t0 c0 30000ms 7500000B
create h1 r5 sighting name=Tomas_Berg status=missing about=r3
edit t0 r5 status=seen_17
wait 27077524us
edit t0 r5 status=seen_19
