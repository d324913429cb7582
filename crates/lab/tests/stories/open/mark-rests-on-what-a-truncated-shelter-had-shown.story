# fails: Broken (Survives)
# A shelter shows a record whose last copies then go. Its next write does not depend on that record, and an edit that
# follows it is marked. See journal/bugs/truncated-shelter-shows-older-than-its-past.md.
seed 2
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
expect s0 shows r1 quantity 1004
