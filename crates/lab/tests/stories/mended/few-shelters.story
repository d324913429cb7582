# With too few shelters and vehicles, handhelds make up the copies.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
create h1 r5 person name=Omar_Haddad status=missing text=~127
move h0 
move h1 
edit s0 r5 text=~368 round=32
heal
