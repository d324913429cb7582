# A list of large records comes between a read and an edit. The edit must still replace what was read.
camp c2 s2
camp c2 h6
camp c3 h9
alone t0
capacity 692KB h6
create h9 r7 roster guest/0=Mei_Lin text=~22011
meet t0 c3 10197ms 7877B
repeat 37
create s2 g20.$ sighting status=seen detail*200=~40
end
meet t0 c2 30000ms 7500000B
wait 1934s
edit h6 r7 guest/0=Ana_Ruiz
pause s2 1103100ms
list h6 sighting
