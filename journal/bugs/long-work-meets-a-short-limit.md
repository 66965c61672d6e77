# Long work meets a short limit, and never ends

Found by models that tested the client and recorded histories, on idle and healthy clusters.

| How it showed | Cause | Fix |
|---|---|---|
| `checkUnchanged` of 65,536 long keys was always refused, with storage 10 ms away | Its 66 pages took longer than the second that a write may wait, and each attempt began again | Each page starts that second anew. The write's deadline bounds it, and allows 0.1 s more for each page |
| After 3 million deletes under one tag, `scan` timed out there every time | The server went through empty pages without answering, and a page could resume only after a row | After 200 ms it sends an empty page that names the last deleted key |
| Beside snapshots that took 1.2 s, half of a gateway's `SET`s were refused | A slow reader's pause lasts up to 1.6 s, and the write was refused after 1 s with no time for a second attempt | A write with under 3 s left says so, and passes the pause just before it would be refused |

Letting every write pass would have cut all pauses to 0.9 s, and slow readers would starve beside any writer. They still can beside writers with short timeouts: we chose the revocation over the read.
While a long check runs, other writes under its prefix wait, and retry.

Tests: `WriteStoriesTest`, and the cache's `ReadsTest` and `WritePausesTest`.

## A large write on a slow link

A write's deadline allowed for 250 KB a second, but its link was replaced after 5 s of silence, and a ping stands behind the write. So a write that needed longer was always unknown.
A link is now kept for as long as a write on it may need at that pace. Other calls go to backups and relays meanwhile, as before. Test: `WriteStoriesTest.aLargeWriteOutlastsTheSilenceOfASlowLink`.
