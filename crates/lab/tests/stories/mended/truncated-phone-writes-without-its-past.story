# A truncation takes an edit that a phone's hub has placed. The phone's next write once did not depend on that edit.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c2 s2
camp c2 s3
camp c2 h4
camp c3 h5
camp c3 h6
camp c4 h7
alone t0
existing h3 r0 sighting name=Mei_Lin status=missing text=~572
existing h7 r1 sighting name=Kofi_Mensah status=missing text=~670
existing h4 r2 roster guest/0=Tomas_Berg text=~85
existing s3 r3 person name=Omar_Haddad status=missing text=~128
wait 12374ms
edit h6 r0 -text
wait 1649us
edit h5 r0 notes=~210 status=noted_4
wait 1042us
edit h5 r2 -guest/0
wait 18943us
read h5 r1
wait 1s
truncate h5 274ms
move h6 
wait 10054376us
edit h5 r0 status=seen_30
wait 10905s
meet h5 c0 5020ms 6881B
wait 583692us
edit s0 r0 text=~1450 round=34
