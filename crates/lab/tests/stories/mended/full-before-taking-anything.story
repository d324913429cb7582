# A new hub is offered more than it could hold. It must take what fits before it says that it is full.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c2 h3
camp c2 h4
camp c2 h5
camp c2 h6
camp c2 h7
camp c2 h8
alone d0
capacity 627KB h3
capacity 617KB h4
capacity 781KB h5
capacity 643KB h6
capacity 407KB h7
capacity 474KB d0
existing h8 r0 person name=Ivana_Horvat status=missing text=~2850
repeat 16
create h8 g3.$ sighting status=seen text=~30000
wait 2s
end
move h5 c0
create h8 r2 roster guest/0=Omar_Haddad text=~15438
move d0 c2
create h8 r5 sighting name=Ivana_Horvat status=missing about=r0 text=~7988
wait 217s
