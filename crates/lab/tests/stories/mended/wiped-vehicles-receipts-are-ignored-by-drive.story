# Only a drive joins the devices. Both vehicles are wiped, and then hold a write, which once was never marked.
by-drive
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
wait 15718ms
lose h0
create s0 r1 roster guest/0=Ana_Ruiz text=~132
create h1 r2 person name=Ivana_Horvat status=missing text=~1043
drive s0
drive t0
drive s0
drive t0
drive d0
wipe t0 1s
wipe d0 1s
create h1 r21 person name=Kofi_Mensah status=missing text=~136
heal
