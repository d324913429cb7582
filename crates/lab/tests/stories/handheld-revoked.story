# What a stolen handheld wrote before it was revoked is kept everywhere, and flagged.
camp north s0 h0 h1 h2 h3
camp south s1 h4 h5
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz text=~900
wait 1m
revoke s0 h0
wait 1m
create h0 r1 sighting name=Omar_Haddad text=~900
heal
expect s1 whole r0
expect s1 unavailable r1
expect h0 saved r1
