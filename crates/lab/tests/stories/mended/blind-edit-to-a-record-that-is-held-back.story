# From hostile world 140030161. The only log with the first records is a revoked drone's, so all that follows them is held
# back. A phone then edits one of the records that are held back, which no shelter may show, and lists its edit.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
alone t0
alone d0
capacity 488KB h0
capacity 661KB h1
capacity 525KB h2
existing h1 r0 roster guest/0=Ana_Ruiz text=~4798
existing h1 r1 roster guest/0=Ivana_Horvat text=~3489
wait 1674ms
create h1 r2 roster guest/0=Mei_Lin text=~20621
create h0 r3 sighting name=Tomas_Berg status=missing about=r0 text=~6682
move h1 c1
create s0 r5 sighting name=Omar_Haddad status=missing about=r0 text=~1984
edit s0 r1 guest/0=Kofi_Mensah
edit s0 r0 guest/2=Tomas_Berg
wait 822s
create h0 r7 person name=Ana_Ruiz status=missing text=~12667
repeat 13
create s0 g12.$ sighting status=seen text=~30000
end
wipe t0 1s
edit s0 r0 guest/0=Omar_Haddad
create s0 r10 roster guest/0=Mei_Lin text=~10901
edit h0 r2 text=~23598 round=26
wait 87s
meet c0 c1 546ms 180775B
move h1 c0
create h0 r12 sighting name=Omar_Haddad status=missing about=r5
wait 293s
revoke s0 d0
edit h1 r1 guest/0=Mei_Lin
truncate s0 407939ms
heal
edit h1 r10 -guest/0
