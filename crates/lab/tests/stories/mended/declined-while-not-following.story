# A full keeper declines a bundle for want of its summaries. Once it follows again, it must be offered that afresh.
camp c0 s0
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c1 h7
alone d0
capacity 425KB h3
capacity 458KB h4
capacity 981KB h6
capacity 417KB d0
repeat 23
create s1 g1.$ sighting status=seen detail*200=~40
end
repeat 36
create h6 g10.$ sighting status=seen detail*200=~40
wait 2s
end
power h2 899327ms
pause h7 3199757ms
create h5 r8 person name=Tomas_Berg status=missing text=~13157
meet d0 c0 30000ms 7500000B
meet d0 c1 30000ms 7500000B
wait 1792s
