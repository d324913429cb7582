# After a burst, the hub passed round writes that a drone had taken already, and came to the newest too late.
latency 160us
radio 30KB
camp c0 s0
camp c0 h0
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c2 s2
camp c2 h5
camp c2 h6
camp c3 s3
camp c3 s4
camp c3 h7
alone t0
alone d0
capacity 733KB h7
capacity 986KB d0
wait 1037s
repeat 35
create s4 g1.$ sighting status=seen text=~30000
wait 2s
end
create s4 r0 supply quantity=1000 text=~9652
wait 460416us
wait 194494us
move d0 c3
submit h7 1
wait 928834us
wait 26s
create s4 r1 supply quantity=1000 text=~1938
meet t0 c3 30000ms 7500000B
wait 551391us
wait 107866us
pause t0 126527ms
wait 447s
