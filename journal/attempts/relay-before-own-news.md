# A hub that is far behind asks to relay first

A full hub asks for other peers' segments only once it has had all its own news. If its backlog outlasts every pass, it never asks.
With [the patch](relay-before-own-news.patch), a hub that has been behind for a day asks when the contact opens. The source sends those segments first, and the hub also reads them into its log.

**Result.** `truck-takes-the-same-bundles-again` still failed. In the four passes in which the hub asked first, the border truck gained 30 positions and the hub's own log none.
A trace showed that an earlier hub of the same camp counted as a walker, and had left three stale needs. They took three of the five shares, and the hub fetched up to 820 KB a pass for them from the border truck.

[A narrower rule](../bugs/news-stops-at-a-full-phone-on-a-border.md) has since mended that story.

**Next.** A need should name the device that it is for, so that a newer one replaces it. That changes a stored row.

A second try ignored the needs that members pass on, let a request use all free memory, and timed the backlog by the peer that began it. The story failed again, and we did not trace it.
