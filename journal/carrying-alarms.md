# Carrying alarms

## The problem

A hub's health travels in its report, and reports are gossip with an allowance of under 1% of a contact's bytes. That suits vehicles' trails, but [a failing shelter looked healthy](bugs/failing-shelter-looks-healthy.md).
Reading the code showed two more ways to lose an alarm. A device with little allowance offers no reports at all, and a carrier with no free signature passes one on only to a peer that is 16 versions behind.

## The options

| option | verdict |
| --- | --- |
| A new message of the handover | The wire format is frozen |
| The usual exchange of versions, in a handover too | It takes a round trip and a half, and the giver hangs up as soon as it has nothing left. It also needs an allowance |
| **Push the signed report unasked** | Chosen. `Gossip::News` with no wants needs no answer, and release 0.3.0 takes it on any link but a handover, where it does no harm |
| Save each version before it is sent | The disk is full just when the report matters |
| Let peers outbid a version that has gone back | That exists for lost disks, but takes a further contact, and does nothing for two reports with the same version |
| **Number a report that has an alarm, or ends one, by the clock** | Chosen. A shelter's clock for reports goes on across restarts by the time of day. The jump also puts every peer far behind, so carriers of release 0.3.0 take that report first |

The overview makes no report when it looks at its own device, so a scrape every 15 seconds costs no signature and no bytes.
