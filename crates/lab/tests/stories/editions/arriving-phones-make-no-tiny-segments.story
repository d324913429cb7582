# Each phone is its own hub for a moment as it arrives, while the camp goes on writing. If the laptop sealed every few seconds
# for those links, the segments' signatures would fill the short pass.
camp a1 s0 h0 h1
camp a2 s1 h2 h3 h4 h5 h6 h7 h8 h9
camp a3 s2
camp b1 s3
alone t0
district north a1 a2 a3 t0
district south b1
wait 1m
move h2
move h3
move h4
move h5
move h6
move h7
move h8
move h9
wait 5m
move h2 a1
repeat 15
create s0 r2-$ sighting status=alive
wait 4s
end
move h3 a1
repeat 15
create s0 r3-$ sighting status=alive
wait 4s
end
move h4 a1
repeat 15
create s0 r4-$ sighting status=alive
wait 4s
end
move h5 a1
repeat 15
create s0 r5-$ sighting status=alive
wait 4s
end
move h6 a1
repeat 15
create s0 r6-$ sighting status=alive
wait 4s
end
move h7 a1
repeat 15
create s0 r7-$ sighting status=alive
wait 4s
end
move h8 a1
repeat 15
create s0 r8-$ sighting status=alive
wait 4s
end
move h9 a1
repeat 15
create s0 r9-$ sighting status=alive
wait 4s
end
create s0 last sighting name=Grace_Achebe
wait 1m
meet t0 a1 30s 8KB
wait 1m
pass t0 a3
expect s2 finds Grace Achebe
