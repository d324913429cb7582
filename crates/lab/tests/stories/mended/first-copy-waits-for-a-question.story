# From hostile world 310004072. A phone edits a record before its hub has it. The hub kept the copy until the phone next asked,
# and by then the radio was too busy for an answer.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h3
camp c1 h4
camp c1 h5
create h1 r1 person name=Ana_Ruiz status=missing text=~7078
edit h4 r1 -text
wait 382364us
wait 236904us
meet c1 c0 30000ms 7500000B
wait 624s
repeat 32
create h5 g11.$ sighting status=seen text=~30000
wait 2s
end
edit h4 r1 status=seen_12
