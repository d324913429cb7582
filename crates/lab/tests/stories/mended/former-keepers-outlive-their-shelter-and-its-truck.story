# A report's shelter and truck are both destroyed, and nobody says so. Their receipts stand, but only three phones still
# have its text. Others become the hub and its keepers, so no device that meets the other truck has it.
camp north s0 h0 h1 h2 h3 h4 h5
camp a s1
camp b s2
camp c s3
alone t0 t1
wait 1m
create s0 ana person name=Ana_Ruiz text=~2000
wait 1m
pass t0 north
lose t0
lose s0
wait 10m
crash h0 1h
crash h1 1h
crash h2 1h
wait 2d
heal
expect s1 whole ana
