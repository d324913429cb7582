# fails: "expect t0 whole ana"
# A sighting is about a roster that is too large to stay in a small truck's index, so the truck cannot show what it fetched.
camp north s0
alone t0
capacity 1MB t0
wait 1m
create s0 stadium roster place=Stadium
repeat 35
edit s0 stadium bed/$-*100=~30
wait 10ms
end
read s0 stadium
create s0 ana sighting name=Ana_Ruiz about=stadium
pass t0 north
fetch t0 ana
repeat 3
pass t0 north
wait 6h
end
expect t0 whole ana
