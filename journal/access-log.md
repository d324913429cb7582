# The access log

## The problem

An export, a reset password or a look at a protected person left no trace.

## Where it is kept

| option | verdict |
| --- | --- |
| Replicated records | They would outlive the laptop, but take every pass's time, and tell each shelter who looked at whom |
| A file in the data folder | It would need its own encryption, checksums, bound and backup |
| Desk rows | Chosen. They have all four already, and an account's change shares a commit with its event |

The events go in a backup's shared part, not its private one, because the log matters most when its laptop has gone. Any device that can open the drive can therefore read staff's names and entries' ids. Each new backup holds the whole log, which is why it is bounded at 50,000 events.

The store scans only forwards, so keys count down and the first page is a short scan. Finding the oldest takes a whole scan, so a tenth is dropped at a time.

## No names

Scrubbing names at an erasure would not reach the drives and exports that already have them. So an event has only an id, and the page reads the name through the device, which screens erasures already. A search's text is not logged. Nor is the name that was typed for an account that does not exist.

## Who calls it

A call in each page would be forgotten in the next page. `witness.rs` wraps every answer instead. Anything with `Content-Disposition` is an export. Every page that lists people already calls `privacy::cautions` to warn of protected ones, so that function notes them in a task-local value.
This logs slightly too much: a check-in looks for the guest's reports, and logs a protected one though the page gives only a count.

The API screens nobody, and finding the protected people in each reply would put the name matcher on every read. A named token's use of a route is logged hourly instead. The folder's own token is not logged there, since its holder can read the store directly.
