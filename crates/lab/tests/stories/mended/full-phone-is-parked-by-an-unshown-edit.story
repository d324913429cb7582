# A nearly full phone keeps its text that an unshown edit has replaced, and so need not wait at a camp that lacks that edit.
camp north s0 h0 h1 h2 h3
camp south s1
capacity 500KB h3
wait 1m
create s1 water supply quantity=100
create h3 ana person name=Ana_Ruiz text=~400
repeat 24
create h3 g$ sighting status=seen text=~15000
wait 2s
end
edit s0 ana text=~500
wait 10s
search h3 Nobody
wait 10s
move h3 south
wait 10s
edit h3 water quantity+=-5
wait 10m
expect h3 whole water
