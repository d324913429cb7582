# What a walker wrote as its own hub gets three copies in the camp.
camp c0 s0
camp c0 h1
camp c2 h3
alone t1
wait 15s
move h3 c0
create h3 r10 supply quantity=1000 text=~354
heal
