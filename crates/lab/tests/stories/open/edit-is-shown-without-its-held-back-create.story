# fails: Broken (Identical)
# A repaired shelter makes a record that is held back for a lost update. A phone edits it with no copy, and another shelter
# shows that edit alone. See journal/bugs/edit-is-shown-without-its-held-back-create.md.
seed 1
camp c0 s0 h0 h1 h2
camp c1 s1 s2
alone t0
wait 1m
create s1 r0 supply quantity=1000
wait 1s
read s2 r0
wait 1s
truncate s2 1s
lose s1
round
create s2 r1 supply quantity=1000
round
round
edit h0 r1 quantity+=4
heal
