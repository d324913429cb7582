# A cache has places that are lost for good, but it showed none of them.
camp c0 s0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
alone d0
existing s0 r1 person name=Kofi_Mensah status=missing text=~103
wait 76514us
move h3 
create h2 r2 sighting name=Ivana_Horvat status=missing about=r1 text=~1201
wait 1s
wait 1158134us
create h2 r8 roster guest/0=Mei_Lin text=~1389
wait 3477us
power h2 3373243ms
edit s1 r2 notes=~123 status=noted_15
wait 7839s
lose h4
edit h2 r8 text=~84 round=17
lose h5
wipe s1 21ms
heal
