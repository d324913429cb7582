# The subject of a shown record can be read, though the hub is too slow to answer.
latency 152846us
radio 30KB
camp c0 s0
camp c0 h2
camp c0 h3
existing s0 r2 sighting name=Kofi_Mensah status=missing text=~9479
create h2 r4 sighting name=Ivana_Horvat status=missing about=r2
wait 6189258us
create h3 r9 roster guest/0=Omar_Haddad text=~27185
read h3 r4
wait 1s
read h3 r2
