# A log that nobody reads hangs its node

Found by a model that tested membership. The reader of a leading controller's standard error stopped, as journald or a container's runtime can. The next log line, written on the leader's loop, blocked for good.
A dead cache server's keys then took no writes for over 60 s, and every `/health` answered 200.

A leader whose loop hangs now gives way, which [another entry](a-leader-that-cannot-work-keeps-the-lead.md) describes. But one collector often serves every node of a machine, so the hang itself had to go.

Once a node has started, its standard error goes through `LogQueue`: 4 MiB, a thread of its own, and a count of what it dropped, in health and later in the log. Test: `LogQueueTest`.

| Option | Verdict |
|---|---|
| An asynchronous appender of Logback or Log4j | It replaces the logging library, and misses what is printed directly |
| Wait for each line, up to a limit | It keeps the last line before a SIGKILL, but makes a loop wait for another thread when cores are short |
| A queue that drops | Chosen. An orderly end or a failure waits up to 2 s for it |

A linked server has [a queue of its own](a-blocked-logger-holds-up-a-linked-server.md).

## Audit lines were dropped too

That was the queue's cost, and any stranger could fill it with failed logins. An operator's later acts then left no line.

Acts and denials now have 4 MiB each, told apart by how the line's message begins. An act's line is never dropped. While their room is full, which takes about 25,000 acts, the node refuses users' acts and backups before they begin. Looks, and what nodes ask of each other, go on.

| Option | Why not |
|---|---|
| One room for all audit lines | A stranger's denials would fill it, and so stop every act |
| Refuse acts as soon as any line waits or is dropped | A stopped collector would keep the operator from `drain` and `recover` |
| A file in the data folder | A new format, which a full disk or a lost folder defeats |

An independent test found that a former leader whose room was full refused acts too, so commands never learnt of the new leader. Only a controller that would do the act now refuses it.

What stays: denials beyond their room are dropped and counted, since they cannot be refused and have no bound. Lines that wait are lost if the node ends before its reader is back.

Tests: `LogQueueTest`, `AdminAccessTest` and `BackupStoriesTest`.
