# A lone hub walks into another camp, and writes before it has stepped down. The other hub must make up its copies.
radio 30KB
camp c1 h7
camp c2 h9
camp c2 h10
camp c2 h11
camp c3 h12
camp c3 h13
repeat 15
create h13 g3.$ sighting status=seen text=~30000
end
wait 169s
move h12 c2
wait 1405us
wait 1s
repeat 27
create h12 g14.$ sighting status=seen text=~30000
wait 2s
end
