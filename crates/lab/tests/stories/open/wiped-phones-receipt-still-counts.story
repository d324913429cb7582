# fails: "expect s0 saved r0" got Some(Ok(Stage(Lasting)))
# A phone pledges a write, and is wiped. Its receipt still makes the third when a truck takes the write.
camp a s0
camp b h0
alone t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~2000
repeat 3
pass a b
wait 10h
end
expect s0 saved r0
wipe h0 1s
wait 1m
pass t0 a
expect s0 saved r0
