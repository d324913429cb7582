# fails: Broken (Identical)
# From hostile world 90084093. The only log with the create is a revoked drone's, and a phone has edited the record.
camp c0 s0
camp c1 s1
camp c1 h2
alone t0
alone d0
capacity 485KB h2
meet d0 c1 30000ms 7500000B
create s1 r1 roster guest/0=Kofi_Mensah text=~19136
revoke s0 d0
wait 28s
edit s0 r1 guest/0=Omar_Haddad
repeat 30
create h2 g28.$ sighting status=seen text=~30000
wait 2s
end
edit h2 r1 text=~10565 round=29
meet t0 c1 30000ms 7500000B
wait 965s
wipe t0 1s
lose s1
heal
