# An edit is made to a copy that has just gained another's edit, which is on two disks and was never shown.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 456KB h0
capacity 1806KB h1
existing h1 r0 person name=Ivana_Horvat status=missing text=~11127
existing h0 r1 supply quantity=1000 text=~18341
repeat 39
create h1 g4.$ sighting status=seen text=~30000
wait 2s
end
create h1 r2 sighting name=Ana_Ruiz status=missing about=r1 text=~4026
truncate h0 2230146ms
wait 4650s
create h0 r8 supply quantity=1000 text=~20637
create h1 r9 sighting name=Omar_Haddad status=missing about=r2 text=~4041
wait 45860us
edit s0 r0 notes=~16190 status=noted_33
edit h0 r0 text=~10059 round=35
heal
