# A small drone has no room for a camp's summaries, so it carries the camp's text only in transit. It then meets no
# shelter for longer than spare copies are kept, and must still have the text when it does.
camp west s0
camp north s1
camp south s2
camp hill h0
alone d0
capacity 500KB d0
wait 1m
repeat 70
create s0 a$ sighting detail*200=~40
end
wait 1m
pass d0 west
create s0 ana sighting name=Ana_Ruiz text=~2000
wait 1m
pass d0 west
repeat 5
wait 2d
pass d0 hill
end
