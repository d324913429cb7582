# A full phone has fallen below its log's floor, and has missed 200 KB of edits that no copy would shorten. Two trucks take
# turns to pass with room for a fifth of that, and the count goes on changing meanwhile.
camp mill s0 h1
camp cove s1
camp dune s2
camp hill h0
alone t0 t1
capacity 2MB h0 h1
wait 1m
create h1 rice supply quantity=9000
repeat 30
create h1 list$ roster bed*200=~20
wait 1s
end
repeat 36
create h1 mine$ sighting name=Lena_Voss text=~30000
wait 1s
end
repeat 44
create h0 own$ sighting name=Omar_Haddad text=~30000
end
repeat 2
round
end
move h1
repeat 30
edit s0 list$ bed*200=~20
end
edit s0 rice quantity+=-8000
repeat 3
pass t0 mill
pass t0 cove
pass t0 dune
wait 13h
pass t0 hill
end
move h1 hill
repeat 7
edit s0 rice quantity+=-1
pass t0 mill
pass t1 mill
wait 12h
meet t0 hill 30s 30KB
edit s0 rice quantity+=-1
pass t1 mill
wait 12h
meet t1 hill 30s 30KB
end
repeat 3
wait 12h
meet t1 hill 30s 30KB
end
expect h1 shows rice quantity 986
