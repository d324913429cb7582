# A handheld has shown an update from laptops that are then declared lost, and nobody takes it from them.
camp c0 s0
camp c1 s2
camp c2 s3
camp c2 s4
camp c2 h5
camp c2 h6
camp c2 h7
camp c3 h8
alone d0
existing h8 r0 supply quantity=1000 text=~145
wait 30s
create h7 r5 roster guest/0=Kofi_Mensah text=~120
move h6 c0
edit s3 r0 quantity=9000
move h5 c0
read h7 r0
wait 9932us
move h7 c3
declare-lost s0 s3
declare-lost s2 s4
edit s2 r5 guest/1=Omar_Haddad
heal
