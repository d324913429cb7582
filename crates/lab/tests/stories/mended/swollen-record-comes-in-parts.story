# While the phone was away, its own reports grew past what a link may queue.
camp north s0 h0 h1 h2
capacity 2000MB h0 h1
wait 1m
repeat 50
create h2 r.$ person status=missing
end
wait 1m
move h2
repeat 50
edit s0 r.$ a.a_long_field_namea_long_field_namea_long_field_namea_long_field_namea_long_field_name*450=~30
edit s0 r.$ b.a_long_field_namea_long_field_namea_long_field_namea_long_field_namea_long_field_name*450=~30
edit s0 r.$ c.a_long_field_namea_long_field_namea_long_field_namea_long_field_namea_long_field_name*450=~30
edit s0 r.$ d.a_long_field_namea_long_field_namea_long_field_namea_long_field_namea_long_field_name*450=~30
wait 5s
end
create s0 mei sighting name=Mei_Lin
wait 10m
move h2 north
create h2 omar sighting name=Omar_Haddad
wait 2m
expect h2 lasting omar
expect h2 finds Mei Lin
