# Both laptops of a camp drown and nobody declares it. The writer is full, and went on counting on their receipts.
camp c0 s0
camp c1 s1
camp c2 s2
camp c2 s3
camp c2 h8
alone t0
capacity 825KB h8
repeat 19
create h8 g5.$ sighting status=seen text=~30000
end
wait 9564s
lose s2
lose s3
heal
