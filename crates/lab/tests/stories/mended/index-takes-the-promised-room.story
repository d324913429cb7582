# A handheld's index and segments have the room that its own writes will need in its cache.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 s1
camp c1 h6
camp c1 h7
camp c1 h8
camp c1 h9
camp c2 s2
camp c2 s3
camp c2 h10
camp c2 h11
camp c2 h12
alone t0
alone d0
capacity 553KB h12
existing h0 r0 supply quantity=1000 text=~2393
wait 1396ms
create s2 r4 sighting name=Kofi_Mensah status=missing about=r0 text=~21332
create h12 r5 roster guest/0=Mei_Lin text=~10155
edit s3 r5 guest/1=Omar_Haddad
create h1 r9 person name=Omar_Haddad status=missing text=~5431
wait 1s
move h12 
repeat 19
create h12 g8.$ sighting status=seen detail*200=~40
wait 2s
end
move d0 c2
heal
