# A border truck tells a standby that the publisher is lost, stays for a minute, and leaves without the district's news.
camp weir s0 h0 h1
camp ford s1
camp mill s2
camp quay s3
camp pier s4 h2 h3
camp dune s5
alone t0 t1 t2
district hills weir ford mill t0
district coast quay pier dune t2
border t1
wait 1m
create h2 ana sighting name=Ana_Ruiz
wait 1m
expect h2 custodied ana
declare-lost s0 s3
wait 10s
pass t1 weir
meet t1 pier 60s 15MB
wait 2m
pass t1 weir
expect s0 finds Ana Ruiz
