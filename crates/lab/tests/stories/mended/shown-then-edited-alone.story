# A handheld edits a record that it was shown, with its hub gone. Its edit alone is an older version.
camp c2 s2
camp c2 h3
camp c2 h4
camp c2 h5
create s2 r0 person name=Ivana_Horvat status=missing text=~13221
wait 36s
list h5 person
wait 2304s
move h5 c1
edit h5 r0 status=seen_12
wait 6667us
edit h5 r0 text=~8058 round=14
