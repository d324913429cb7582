# A truck brings a small phone far more names than it can index. It goes on reading and writing its own records.
camp north s0
camp south h0
alone t0
capacity 400KB h0
create h0 own sighting name=Ana_Ruiz
repeat 400
create s0 r$ roster name=~8 guest/a*90=~30
end
pass t0 north
pass t0 south
power h0 1s
wait 1m
create h0 later sighting name=Bo_Chen
expect h0 whole own
expect h0 whole later
