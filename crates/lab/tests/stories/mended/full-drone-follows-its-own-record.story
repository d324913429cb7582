# From hostile world 128013024. A drone is too full to take the segment with an edit to its crew's record.
camp c0 s0
alone t0
alone d0
capacity 472KB d0
camp c0 h2
repeat 34
create h2 g9.$ sighting status=seen detail*200=~40
end
meet t0 c0 30000ms 7500000B
create d0 r10 supply quantity=1000 text=~25442
edit h2 r10 quantity+=49
heal
