# A sighting is listed, and the hub is too slow to answer for its subject.
radio 30KB
camp c0 s0
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h7
camp c3 s3
existing s1 r0 supply quantity=1000 text=~1768
create s3 r4 roster guest/0=Ivana_Horvat text=~2572
wait 8569s
create s0 r6 sighting name=Kofi_Mensah status=missing about=r0 text=~10952
edit h4 r4 guest/1=Ana_Ruiz
create h7 r7 person name=Ana_Ruiz status=missing text=~1964
wait 4194us
meet c0 c1 3548ms 345613B
create h5 g11.$ sighting status=seen text=~30000
list h4 sighting
create h4 r8 supply quantity=1000 text=~2435
create h4 r9 roster guest/0=Kofi_Mensah text=~9836
create h2 r11 person name=Kofi_Mensah status=missing text=~5613
edit h4 r0 quantity+=96
