# A truck asks for a roster of over 1 MiB, and the shelter leaves it out of its answer.
camp north s0
alone t0
wait 1m
create s0 stadium roster place=Stadium
repeat 36
edit s0 stadium guest/$-*250=~100
wait 1s
end
pass t0 north
fetch t0 stadium
repeat 4
pass t0 north
end
expect t0 whole stadium
