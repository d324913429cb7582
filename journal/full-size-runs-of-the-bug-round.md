# Full-size runs, before and after the work on speed

**The questions.** Where does the CPU go in `valley-1000 --storm --faults` once its backlog is large, and does the run end in 45 minutes on 8 cores? How late are finds in `basin` and `basin-1000 --untidy --faults`, and do those and `valley-100` pass `check`?
The hot spots of a storm grow with the square of its backlog, so a smaller storm hides them. Each of these runs needs 8 cores and much of their memory for up to an hour, so each had a machine of its own.
