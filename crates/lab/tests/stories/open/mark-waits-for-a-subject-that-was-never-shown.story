# fails: "expect s0 lasting ana" got Some(Ok(Stage(Saved)))
# The laptop holds a roster that it has never shown, and for which no third device has room. A sighting is about it.
camp a s0 h0
alone t0
capacity 500KB h0
wait 1m
repeat 90
create t0 bulk$ sighting status=seen detail*200=~40
end
create t0 roster roster guest*200=~40
pass t0 a
create s0 ana sighting name=Ana_Ruiz about=roster
heal
expect s0 lasting ana
