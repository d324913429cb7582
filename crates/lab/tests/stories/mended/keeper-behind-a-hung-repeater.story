# From hostile world 120061152. A new keeper's repeater hangs while a bundle is crossing it.
camp c0 s0
camp c0 h0
camp c0 h1
capacity 1350KB h1
existing s0 r3 sighting name=Ana_Ruiz status=missing text=~6918
camp c0 h10
apart h0 s0
repeat 39
create s0 g16.$ sighting status=seen text=~30000
wait 2s
end
hang h1 284006ms
wait 502s
