# An edit must replace the value just shown, though no hub sends a copy to keep.
radio 30KB
camp c0 h0
camp c0 h1
camp c0 h3
camp c0 h4
camp c0 h5
existing h1 r0 roster guest/0=Tomas_Berg text=~2991
existing h3 r1 person name=Kofi_Mensah status=missing text=~12390
create h3 r2 sighting name=Omar_Haddad status=missing about=r0 text=~21089
wait 207s
edit h5 r1 name=Ivana_Horvat
edit h0 r0 guest/0=Kofi_Mensah
edit h0 r2 text=~5469 round=5
read h0 r2
wait 1s
create h0 r6 sighting name=Ivana_Horvat status=missing about=r0 text=~1509
edit h4 r1 notes=~12073 status=noted_6
create h5 r8 roster guest/0=Ana_Ruiz text=~23774
