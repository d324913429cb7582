# Another's edit replaces a handheld's own value in a blind copy, which cannot show that edit.
seed 28448
radio 30KB
camp c0 s0
camp c0 h1
camp c1 h2
camp c1 h3
camp c2 s1
camp c2 h4
alone d0
capacity 707KB h2
capacity 592KB h3
existing h4 r0 roster guest/0=Kofi_Mensah
existing h3 r1 sighting name=Kofi_Mensah status=missing text=~8022
repeat 23
create h2 g1.$ sighting status=seen detail*200=~40
wait 2s
end
edit h3 r0 text=~2894 round=3
edit h2 r0 guest/1=Ivana_Horvat
wait 3569us
wait 4624us
repeat 26
create h3 g13.$ sighting status=seen text=~30000
wait 2s
end
edit h3 r0 -guest/1
declare-lost s0 h3
wait 9h
heal
