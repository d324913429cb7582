# A camp of 75 phones with no laptop is cut off for four days, and writes more than one phone holds.
camp a0 s0
camp a1 s1
camp a2 s2
camp far h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19 h20 h21 h22 h23 h24 h25 h26 h27 h28 h29 h30 h31 h32 h33 h34 h35 h36 h37 h38 h39 h40 h41 h42 h43 h44 h45 h46 h47 h48 h49 h50 h51 h52 h53 h54 h55 h56 h57 h58 h59 h60 h61 h62 h63 h64 h65 h66 h67 h68 h69 h70 h71 h72 h73 h74
alone t0 t1
capacity 2MB h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19 h20 h21 h22 h23 h24 h25 h26 h27 h28 h29 h30 h31 h32 h33 h34 h35 h36 h37 h38 h39 h40 h41 h42 h43 h44 h45 h46 h47 h48 h49 h50 h51 h52 h53 h54 h55 h56 h57 h58 h59 h60 h61 h62 h63 h64 h65 h66 h67 h68 h69 h70 h71 h72 h73 h74
wait 2m
create h0 roster roster guest/0=Ana_Ruiz text=~2000
repeat 32
create h0 r0.$ sighting status=seen text=~2000
create h2 r2.$ sighting status=seen text=~2000
create h4 r4.$ sighting status=seen text=~2000
create h6 r6.$ sighting status=seen text=~2000
create h8 r8.$ sighting status=seen text=~2000
create h10 r10.$ sighting status=seen text=~2000
create h12 r12.$ sighting status=seen text=~2000
create h14 r14.$ sighting status=seen text=~2000
create h16 r16.$ sighting status=seen text=~2000
create h18 r18.$ sighting status=seen text=~2000
create h20 r20.$ sighting status=seen text=~2000
create h22 r22.$ sighting status=seen text=~2000
create h24 r24.$ sighting status=seen text=~2000
create h26 r26.$ sighting status=seen text=~2000
create h28 r28.$ sighting status=seen text=~2000
create h30 r30.$ sighting status=seen text=~2000
create h32 r32.$ sighting status=seen text=~2000
create h34 r34.$ sighting status=seen text=~2000
create h36 r36.$ sighting status=seen text=~2000
create h38 r38.$ sighting status=seen text=~2000
create h40 r40.$ sighting status=seen text=~2000
create h42 r42.$ sighting status=seen text=~2000
create h44 r44.$ sighting status=seen text=~2000
create h46 r46.$ sighting status=seen text=~2000
create h48 r48.$ sighting status=seen text=~2000
create h50 r50.$ sighting status=seen text=~2000
create h52 r52.$ sighting status=seen text=~2000
create h54 r54.$ sighting status=seen text=~2000
create h56 r56.$ sighting status=seen text=~2000
create h58 r58.$ sighting status=seen text=~2000
create h60 r60.$ sighting status=seen text=~2000
create h62 r62.$ sighting status=seen text=~2000
create h64 r64.$ sighting status=seen text=~2000
create h66 r66.$ sighting status=seen text=~2000
create h68 r68.$ sighting status=seen text=~2000
create h70 r70.$ sighting status=seen text=~2000
create h72 r72.$ sighting status=seen text=~2000
create h74 r74.$ sighting status=seen text=~2000
edit h1 roster note1=~300
edit h17 roster note17=~300
edit h33 roster note33=~300
edit h49 roster note49=~300
edit h65 roster note65=~300
wait 3h
end
heal
