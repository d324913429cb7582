# The phone declines a refresh that it could never keep. Its writes still flow, and it does not call its old copies whole.
camp north s0 h0 h1 h2
capacity 2000MB h0 h1
capacity 4MB h2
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
wait 10m
move h2 north
create h2 omar sighting name=Omar_Haddad
wait 2m
expect h2 lasting omar
expect h2 partial r.0
