# The truck has let go of summaries that the fourth shelter lacks, and is switched off there before the link closes.
camp a s0
camp b s1
camp c s2
camp d s3
alone t0
capacity 1MB t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz
pass t0 a
pass t0 b
pass t0 c
repeat 60
  create s0 g$ sighting status=seen text=~20000
  wait 1s
end
repeat 4
  pass t0 a
  pass t0 b
  pass t0 c
end
create s0 r1 sighting name=Mei_Lin
pass t0 a
meet t0 d 30s 7.5MB
wait 20s
crash t0 1m
wait 2m
pass t0 a
pass t0 d
expect s3 finds Ana Ruiz
expect s3 finds Mei Lin
