# fails: Broken (Arrives)
# An empty standby is dialled only by a small phone, after more news than that phone keeps. It never shows any of it.
# See journal/bugs/standby-dialled-only-by-phones-stays-empty.md.
camp a0 s0
camp a1 h0
camp b0 s1
alone t0
capacity 500KB h0
district hills a0 a1 t0
district coast b0
headquarters standby s9
create s0 r0 sighting name=Ana_Ruiz
round
repeat 30
create s0 g.$ sighting status=seen detail*200=~40
round
end
linked a1
heal
