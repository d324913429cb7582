# A keeper that is not yet full has no room for a bundle. The hub must turn to another.
camp c1 h6
camp c1 h7
camp c1 h8
camp c1 h9
alone t0
capacity 500KB h6
capacity 1959KB h9
wait 977s
repeat 9
create h7 g4.$ sighting status=seen text=~30000
wait 2s
end
heal
