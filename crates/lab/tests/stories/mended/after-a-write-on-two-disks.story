# A write has a third holder, which has only the summary of the write before it, and that after a hole.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 636KB h0
capacity 534KB h1
create h1 r3 person name=Omar_Haddad status=missing text=~9981
repeat 37
create h1 g4.$ sighting status=seen text=~30000
wait 2s
end
power s0 350384ms
repeat 37
create h0 g24.$ sighting status=seen detail*200=~40
end
meet t0 c0 30000ms 7500000B
wait 4720s
create s0 r21 sighting name=Omar_Haddad status=missing about=r3 text=~12027
wait 2422us
create s0 r22 roster guest/0=Ivana_Horvat
heal
