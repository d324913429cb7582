# A full camp drains. Its members' unplaced writes must not crowd its summaries and bundles out of every pass.
camp hill h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19
capacity 8MB h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19
camp north s0 h20
camp south s1 h21
camp east s2 h22
alone t0 t1
wait 1m
repeat 56
  create h0 r0.$ sighting name=Ana_Ruiz text=~60000
  create h1 r1.$ sighting name=Ana_Ruiz text=~60000
  create h2 r2.$ sighting name=Ana_Ruiz text=~60000
  create h3 r3.$ sighting name=Ana_Ruiz text=~60000
  create h4 r4.$ sighting name=Ana_Ruiz text=~60000
  create h5 r5.$ sighting name=Ana_Ruiz text=~60000
  create h6 r6.$ sighting name=Ana_Ruiz text=~60000
  create h7 r7.$ sighting name=Ana_Ruiz text=~60000
  create h8 r8.$ sighting name=Ana_Ruiz text=~60000
  create h9 r9.$ sighting name=Ana_Ruiz text=~60000
  create h10 r10.$ sighting name=Ana_Ruiz text=~60000
  create h11 r11.$ sighting name=Ana_Ruiz text=~60000
  create h12 r12.$ sighting name=Ana_Ruiz text=~60000
  create h13 r13.$ sighting name=Ana_Ruiz text=~60000
  create h14 r14.$ sighting name=Ana_Ruiz text=~60000
  create h15 r15.$ sighting name=Ana_Ruiz text=~60000
  create h16 r16.$ sighting name=Ana_Ruiz text=~60000
  create h17 r17.$ sighting name=Ana_Ruiz text=~60000
  create h18 r18.$ sighting name=Ana_Ruiz text=~60000
  create h19 r19.$ sighting name=Ana_Ruiz text=~60000
  wait 36m
end
expect h0 refused-writes
expect someone refused-carries
repeat 3
  heal
end
expect h0 drained
expect h19 drained
expect s0 whole r0.0
