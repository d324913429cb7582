# A member that dialled a former repeater stops sending after 128 KB

Status: fixed

**How it showed.** In hostile world 91001309 (`--harsh --patchy --tiny-disks --aftermath --thin-links --fetches`), a camp's writes never reached the shelter. They did if one phone had a larger disk, so we first suspected eviction.

**Cause.** The small phone was the hub, and filled. Its repeater took over. Another member dialled that device by its last beacon, which was a repeater's, and so waited for acknowledgements of what it sent. The new hub saw a direct link, and sent none.
After 128 KB the member sent no more bulk. It was the only phone that the truck could hear, so every handshake through it timed out, for the remaining eleven days.

**Fix.** An end that waits for acknowledgements says so when it greets its peer, and the peer then acknowledges on any kind of link.

**Test.** The story `member-dials-a-repeater-that-becomes-the-hub`, which is that world.
