# A handheld is shown a record, and edits it much later with no hub. It must be able to read its edit.
camp c1 s1
camp c1 h3
camp c1 h4
camp c1 h5
camp c2 s2
alone t1
create s2 r0 supply quantity=1000 text=~80
meet t1 c2 30000ms 7500000B
wait 1161s
edit h4 r0 quantity+=-176
meet t1 c1 30000ms 7500000B
wait 1883us
read h5 r0
create h5 r3 person name=Mei_Lin status=missing text=~154
wait 5167s
edit h5 r0 quantity=16000
move h5 c2
wait 5526us
edit h5 r0 text=~116 round=19
