# A laptop's edits to many of a small phone's records would fill its disk. The phone can still write.
camp north s0 h0 h1 h2
capacity 500KB h2
wait 1m
repeat 20
create h2 r$ roster place=Hall
end
wait 10s
repeat 20
edit s0 r$ a*100=~40
wait 2s
read h2 r$
end
repeat 20
edit s0 r$ b*100=~40
wait 2s
read h2 r$
end
repeat 20
edit s0 r$ c*100=~40
wait 2s
read h2 r$
end
repeat 20
edit s0 r$ d*100=~40
wait 2s
read h2 r$
end
repeat 20
edit s0 r$ e*100=~40
wait 2s
read h2 r$
end
repeat 20
edit s0 r$ f*100=~40
wait 2s
read h2 r$
end
wait 1m
create h2 last sighting name=Ana_Ruiz text=~9000
wait 1m
expect s0 whole last
