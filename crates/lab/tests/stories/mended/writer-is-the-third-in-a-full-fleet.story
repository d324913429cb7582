# Only the writer can be the third holder, and the hub has more than it ever showed.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 1076KB h0
capacity 956KB h1
repeat 14
create h1 g15.$ sighting status=seen text=~30000
wait 2s
end
create h0 r5 person name=Kofi_Mensah status=missing text=~4968
repeat 24
create h0 g17.$ sighting status=seen detail*200=~40
end
wait 14645us
create s0 r9 person name=Omar_Haddad status=missing text=~10389
create h0 r10 sighting name=Ana_Ruiz status=missing about=r5 text=~3223
heal
