# A truck's later pages had better hits

Status: fixed

**How it showed.** An independent test of the clients paged through a search on a truck. Hits that scored 0.57 came before hits that scored 0.9.

**Cause.** On every later page the cache's hits came after all of the index's, so that copies of earlier hits could not crowd those out.

**Fix.** That is done only if the earlier pages have been forgotten. A page also ends where the index's answer does, if the index has more.

**Cost.** A page can be shorter than its limit, and then says `more`.

**Test.** `a_trucks_pages_give_the_best_hits_first` in `crates/replica/src/index/coverage_tests.rs`.
