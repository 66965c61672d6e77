# A backlog of calls kept the client's loop from its sockets

Status: fixed. Test: the client's `BacklogTest`.

The client started at most 256 operations in one task and then queued another task, so that replies could be read in between. But Netty runs the tasks that tasks add for up to a second before any I/O. With 50,000 reads waiting, no reply was taken until all had been started. Recalls waited too, and with them other clients' writes.

| Option | Verdict |
|---|---|
| Shorten Netty's time for tasks | An application may give the client a loop of its own, and Netty 4.1 has another setting |
| Go on by a timer when a drain has started 256 | Not enough. A drain that empties the inbox ends, and a caller queues the next one while the loop still runs the flushes of the last. The chain has no end, though no drain reaches 256 |
| Go on by a timer after every drain | Right, but a calm client pays a timer and a poll for each query |
| Count starts across drains, and go on by a timer after each 256 (kept) | Bounded in both cases, for one timer in 256 calls |

Netty reads its sockets before it runs a timer that a task has set. While that timer is pending, callers queue no drain of their own.
The test has both cases. In each, a byte arrives on a socket as the first of 4,000 operations starts, and must be read within 512 starts.
