# A keeper has the last entry of a wiped hub. The hub gets what that entry needs from a truck, and did not say so.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c2 s1
alone t0
alone d0
alone t1
capacity 693KB h0
capacity 556KB h1
existing s0 r0 person name=Kofi_Mensah status=missing text=~4323
existing s0 r1 roster guest/0=Ana_Ruiz text=~19650
create h2 r2 roster guest/0=Ivana_Horvat text=~2096
create h0 r3 supply quantity=1000
create h1 r4 roster guest/0=Kofi_Mensah text=~3554
edit s0 r1 text=~4189 round=4
repeat 25
create s0 g7.$ sighting status=seen text=~30000
wait 2s
end
truncate h0 557087ms
wait 1516s
edit h0 r0 status=seen_9
wait 72625us
edit h1 r2 guest/1=Omar_Haddad
wait 5518685us
create h0 r5 person name=Kofi_Mensah status=missing text=~26059
wait 1s
rollback h0 4725848ms
edit s0 r4 -guest/1
create s0 r6 sighting name=Kofi_Mensah status=missing about=r0 text=~1521
wait 2878630us
edit s0 r6 status=seen_12
wait 138309us
wipe s0 1s
heal
