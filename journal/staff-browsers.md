# Staff's own browsers

## The problem

A laptop was one seat. The desk is plain HTTP, so it refused a sign-in from any other computer, and an iPhone was of no use to staff.

## Trusting a certificate with no internet

These were weighed from how browsers are known to behave. Only the chosen one was built, and only in Chromium.

| option | what a volunteer does | power over the phone's other sites | against an active impostor |
| --- | --- | --- | --- |
| A fleet's authority, installed on the phone | Downloads a profile, and approves it in two places in the settings | All of them, for whoever has the key | Safe, if the download was not swapped |
| The same with name constraints | The same | It depends on each system enforcing constraints on a user's root. The volunteer cannot tell such a root from an unconstrained one | The same |
| A public certificate for a name that the laptop resolves | Nothing | None | Safe, but it needs the internet every few weeks, and control of the Wi-Fi's DNS |
| Encryption in a script, over plain HTTP | Nothing | None | None, since the script comes in clear |
| A self-signed certificate, accepted at the browser's warning | Two taps | None | Only by comparing the fingerprint |

The last was chosen. A browser has no way to take a pin from a QR code, so the first contact is on trust. The certificate is kept across restarts and changes of address, so that a fresh warning means something.

## Pairing

A code for each phone was the first design. With twenty staff in a queue, each would spoil the code that the next had just scanned. So one code lasts ten minutes and pairs nothing without a password. Signing a browser out ends the code, since that phone may have it in its history.

The pairing secret is separate from the sign-in. It keeps the Wi-Fi's other users from guessing passwords, lets a shift share a tablet, and gives the laptop one thing to revoke when a phone is lost.

## A port of its own

Telling TLS from plain HTTP on `api` would need `api` opened to the network, and with it the kiosk and the API. The new port has only the pages, and stays shut until somebody pairs.
Browsers send a host's cookies to all of its ports, so these are `Secure`, and have the prefix `__Host-` so that a forged plain page cannot set them.

## Twenty at once

The desk remembered its last 60 writes and forms, for ticks and for forms that are sent again. Twenty staff would have had three each. Each now keeps their last five besides.
