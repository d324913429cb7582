# The members of a revoked hub must hear of it some other way.
camp c0 s0
camp c3 s2
camp c4 s3
camp c4 h17
alone t0
create s2 r6 roster guest/0=Mei_Lin text=~102
revoke s0 s3
edit h17 r6 guest/2=Omar_Haddad
heal
