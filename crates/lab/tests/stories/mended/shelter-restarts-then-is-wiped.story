# A shelter that restarts has still shown nothing, so its token names nothing.
camp c0 s0
camp c3 s1
camp c3 h8
alone d0
capacity 756KB h8
existing h8 r1 roster guest/0=Omar_Haddad text=~9741
repeat 18
create h8 g21.$ sighting status=seen detail*200=~40
wait 2s
end
power s1 311ms
wait 1s
wipe s1 178ms
heal
