# The roster has outgrown the phone, which can then follow nothing. It does not call the old count whole.
camp north s0 h0 h1 h2
capacity 1MB h2
wait 1m
create s0 water supply quantity=2000
create s0 hall roster place=School
wait 10s
edit h2 water quantity+=-1
edit h2 hall guest/0=Bo_Chen
repeat 400
create h2 r.$ person text=~3000
wait 1s
end
expect h2 refused-writes
move h2
wait 1m
repeat 6
edit s0 hall guest/$.*200=~35
wait 1s
end
edit s0 water quantity+=-800
move h2 north
wait 1m
expect h2 partial water
expect h2 whole r.0
wait 1d
expect h2 partial water
