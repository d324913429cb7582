# A drone declined the only third copy, to keep room for bundles that turned out to be repeats, and never asked again.
camp c0 s0
camp c0 h0
camp c0 h1
alone d0
capacity 1288KB h1
capacity 1023KB d0
repeat 19
create h1 g1.$ sighting status=seen text=~30000
wait 2s
end
create h0 r1 roster guest/0=Omar_Haddad text=~9089
move d0 c0
wait 633s
