# fails: Broken (Identical)
# A phone that keeps no log has shown a create whose three holders are then lost. Only a revoked drone still has it.
camp c0 s0
camp c1 s1 h0 h1 h2
alone t0 d0
wait 1m
create s1 r1 roster guest/0=Kofi_Mensah
wait 10s
edit h2 r1 guest/1=Mei_Lin
wait 1m
pass d0 c1
revoke s0 d0
lose s1
lose h0
lose h1
edit s0 r1 guest/0=Omar_Haddad
heal
