# A damaged bundle is found without a client asking for it.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
alone t0
existing s1 r0 roster guest/0=Omar_Haddad text=~145
existing s1 r1 person name=Ivana_Horvat status=missing text=~284
existing s1 r2 roster guest/0=Tomas_Berg text=~1226
existing s1 r3 roster guest/0=Tomas_Berg text=~1054
submit s1 1
edit s1 r0 text=~1052 round=1
wait 1544267us
flip s1 4634ms
heal
