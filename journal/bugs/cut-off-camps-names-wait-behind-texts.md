# A cut-off camp's names waited behind texts, and behind the valley's news

Status: open, partly fixed

**How it showed.** In a simulated valley whose camp of 16 phones is cut off for four days, names were found at 1.78 times the limit, and 60 hours late. A model that was measuring the scenario found it.

**Cause.** A short pass was shared equally between the camp's backlog and the news that the vehicle had brought. And the writes that a full hub had refused crossed only in their writers' turns, after other members' bundles.

**Fix.** A vehicle takes the camp's summaries first, then every member's refused writes, and only then bundles. [The journal](../a-cut-off-camp.md) has the trace. Names are now found at 1.46 times the limit.

**What is left.** A refused write still crosses only with its text. So the names of a camp that has filled up leave at about 1,000 a pass, where their summaries alone would all fit in one. Some were still 42 hours late.

**Cost.** Texts that three phones hold wait for the refused writes. The p95 of the time until a write is custodied rose from 120 to 151 hours in that scenario.

**Test.** The stories `cut-off-camps-news-leaves-first` and `refused-names-go-before-bundles`, and for what is left, the open story `refused-names-wait-for-their-texts`.
