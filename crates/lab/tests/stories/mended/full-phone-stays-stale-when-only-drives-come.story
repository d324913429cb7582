# Only a drive reaches a camp of two phones. The small one's own writes have filled it, and it never shows another camp's edit.
by-drive
camp c1 s1
camp c1 h4
camp c2 h6
camp c2 h7
capacity 1458KB h6
repeat 38
create h6 g1.$ sighting status=seen detail*200=~40
wait 2s
end
create h6 r4 supply quantity=1000 text=~1683
edit h4 r4 quantity+=309
heal
