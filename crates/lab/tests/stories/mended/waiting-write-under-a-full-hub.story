# A body's last copy is one that a member keeps waiting. Its writer is revoked, and its hub is too full to place it.
camp c0 s0
camp c0 h2
camp c0 h3
camp c1 s1
camp c1 h4
camp c1 h5
alone t0
capacity 486KB h4
capacity 521KB h5
repeat 38
create s1 g1.$ sighting status=seen text=~30000
end
repeat 16
create h4 g9.$ sighting status=seen detail*200=~40
end
pause s1 55868ms
meet t0 c1 30000ms 7500000B
revoke s0 s1
heal
