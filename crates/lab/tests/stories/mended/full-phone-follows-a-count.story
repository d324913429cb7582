# Many edits to one count take no more room than one.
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
repeat 800
edit s0 water quantity+=-1
wait 20ms
end
move h2 north
wait 1m
expect h2 shows water quantity 1199
