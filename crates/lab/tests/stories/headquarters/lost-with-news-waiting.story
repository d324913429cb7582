# The headquarters is lost while one write is unsealed, and another camp's is waiting for that seal. The first truck takes
# both, and the text reaches three shelters in the same passes as it would with no link.
camp a0 s0 h0 h1
camp a1 s1
camp a2 s2
camp a3 s3
camp a4 s4
camp a5 s5
camp a6 s6
camp a7 s7
camp a8 s8
camp a9 s9
camp b0 s10 h2 h3
camp b1 s11
camp b2 s12
camp b3 s13
camp b4 s14
camp b5 s15
camp b6 s16
camp b7 s17
camp b8 s18
camp b9 s19
alone t0 t1
district hills a0 a1 a2 a3 a4 a5 a6 a7 a8 a9 t0
district coast b0 b1 b2 b3 b4 b5 b6 b7 b8 b9 t1
headquarters base s99
wait 1m
meet a0 base 2h 200MB
meet b0 base 2h 200MB
wait 1m
create h0 first sighting name=Moses_Okello
wait 1m
create h0 own sighting name=Ana_Ruiz text=~900
create h2 foreign sighting name=Grace_Achebe
wait 1m
lose s99
wait 1m
meet t0 a0 30s 7MB
wait 10m
meet t0 a1 30s 7MB
wait 10m
expect s1 finds Ana Ruiz
expect s1 finds Grace Achebe
meet t0 a2 30s 7MB
wait 10m
meet t0 a0 30s 7MB
wait 10m
expect s1 whole own
expect s2 whole own
