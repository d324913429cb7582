# A keeper that is full of bundles must not give summaries the room that is kept for its own writes.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
alone t0
capacity 584KB h0
capacity 433KB h1
capacity 515KB h3
capacity 629KB h4
wait 8469ms
wait 171309us
create h5 r0 roster guest/0=Omar_Haddad text=~12573
create h6 r1 sighting name=Mei_Lin status=missing about=r0 text=~8935
create h6 r2 person name=Tomas_Berg status=missing text=~17982
wait 109988us
create h3 r3 roster guest/0=Ana_Ruiz text=~3569
wait 1324380us
create h1 r4 person name=Omar_Haddad status=missing text=~28284
create h6 r5 person name=Omar_Haddad status=missing text=~7014
wait 100741us
move h3 
repeat 26
create s0 g4.$ sighting status=seen text=~30000
wait 2s
end
edit s0 r0 text=~25200 round=5
edit h0 r4 status=seen_7
repeat 30
create h4 g9.$ sighting status=seen text=~30000
wait 2s
end
edit h0 r1 text=~6099 round=12
edit h6 r3 guest/1=Omar_Haddad
meet t0 c1 30000ms 7500000B
repeat 13
create h1 g18.$ sighting status=seen text=~30000
wait 2s
end
edit h2 r4 status=seen_19
wait 798527us
create h1 r10 roster guest/0=Ivana_Horvat text=~24984
create h0 r11 supply quantity=1000
meet t0 c0 30000ms 7500000B
wait 87s
repeat 36
create h0 g20.$ sighting status=seen detail*200=~40
wait 2s
end
