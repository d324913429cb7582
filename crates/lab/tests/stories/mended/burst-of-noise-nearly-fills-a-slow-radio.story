# A burst of text that does not compress, on a radio at an eighth of its speed. Its writer and the hub are then lost.
radio 31KB
camp a h0 h1 h2 h3 s0
camp b s1
alone t0
wait 2m
repeat 54
create h0 r$ sighting name=Guest_$ text=^30000
wait 100ms
end
wait 121s
lose h0
lose s0
heal
expect s1 whole r53
