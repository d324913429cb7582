# A write depends on a shelter's, whose third holder has it after a hole.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
alone t0
capacity 553KB h0
capacity 452KB h1
capacity 409KB h2
capacity 1013KB h4
capacity 410KB h5
create h3 r1 roster guest/0=Omar_Haddad text=~8232
move h2 c0
repeat 29
create s0 g3.$ sighting status=seen text=~30000
end
move h3 c0
wait 98s
create h5 r7 person name=Tomas_Berg status=missing text=~21158
move h2 
repeat 30
create h4 g15.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 5419s
meet h2 c1 30000ms 7500000B
meet t0 c0 12131ms 203526B
revoke s0 h3
wait 358s
edit s0 r1 guest/2=Ivana_Horvat
meet h2 c0 30000ms 7500000B
search h1 Omar Haddad
create h1 r24 person name=Kofi_Mensah status=missing text=~3807
heal
