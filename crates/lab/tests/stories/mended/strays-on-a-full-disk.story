# Salvaged segments are taken back though there is no room for new ones.
camp c0 s0
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 h6
alone t0
capacity 1048KB h6
existing h6 r0 sighting name=Kofi_Mensah status=missing text=~3272
existing h6 r1 roster guest/0=Mei_Lin text=~2032
existing h6 r2 sighting name=Kofi_Mensah status=missing text=~2665
existing h6 r3 sighting name=Tomas_Berg status=missing text=~26097
edit h6 r2 text=~9750 round=9
create h6 r5 sighting name=Tomas_Berg status=missing about=r0 text=~22563
repeat 23
create h6 g12.$ sighting status=seen detail*200=~40
wait 2s
end
edit h6 r0 status=seen_13
edit h6 r0 text=~19571 round=19
create h6 r7 supply quantity=1000 text=~8702
create h6 r8 supply quantity=1000 text=~2769
create h6 r12 supply quantity=1000 text=~9854
wait 30600us
flip h6 374ms
heal
