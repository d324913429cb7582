# A wiped shelter had placed a handheld's last writes. They are placed again, and the cache must go on from there.
camp c0 s0
camp c0 h0
camp c0 h1
alone t1
capacity 1203KB h0
wipe h1 3955191ms
repeat 31
create h0 g20.$ sighting status=seen detail*200=~40
wait 2s
end
wipe s0 1s
create h0 r14 person name=Kofi_Mensah status=missing text=~6477
edit s0 r14 text=~7406 round=24
heal
