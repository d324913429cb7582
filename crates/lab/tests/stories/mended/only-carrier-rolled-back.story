# A full handheld hands its writes to a truck, which loses them. Its summaries have come round by another.
camp c1 s1
camp c2 s2
camp c3 s3
camp c4 h13
alone t0
alone t1
capacity 414KB h13
repeat 38
create h13 g19.$ sighting status=seen text=~30000
end
meet t1 c4 30000ms 7500000B
wait 3314246us
wait 26459505us
wait 326843us
rollback t1 269914ms
heal
