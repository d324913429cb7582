# An edit sinks below a floor while its create stays above it, and a hub that skips to that floor must not show the record.
seed 293496
ragged
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 h3
camp c1 h4
camp c2 h5
camp c2 h6
camp c2 h7
camp c2 h8
camp c3 s2
camp c3 s3
camp c3 h10
camp c3 h11
alone t0
capacity 794KB h0
capacity 549KB h5
capacity 486KB h7
existing h7 r0 sighting name=Tomas_Berg status=missing text=~2081
wait 2095ms
read h2 r0
create s2 r2 roster guest/0=Omar_Haddad text=~2324
create h6 r3 supply quantity=1000 text=~21459
wait 6368us
edit h6 r0 text=~5143 round=3
create h11 r4 supply quantity=1000 text=~10092
wait 11930s
meet c3 c2 30000ms 7500000B
wait 6s
wait 7343735us
edit h3 r2 guest/0=Tomas_Berg
edit h2 r4 quantity=11000
create s3 r6 person name=Kofi_Mensah status=missing text=~2557
repeat 26
create h2 g13.$ sighting status=seen detail*200=~40
end
meet t0 c0 30000ms 7500000B
repeat 32
create s1 g14.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 1188695us
wait 833930us
edit s0 r3 quantity=17000
meet t0 c0 608ms 181521B
meet t0 c2 30000ms 7500000B
wait 129s
read h1 r2
move h1 c2
heal
