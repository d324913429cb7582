# A drone places a full handheld's writes, and is destroyed. Their summaries get round, and their bodies are only in the outbox.
camp c2 h12
camp c3 s2
alone t0
alone d0
capacity 450KB h12
capacity 1609KB d0
wait 30448ms
repeat 18
create h12 g1.$ sighting status=seen text=~30000
wait 2s
end
meet d0 c2 30000ms 7500000B
wait 846670us
lose d0
heal
