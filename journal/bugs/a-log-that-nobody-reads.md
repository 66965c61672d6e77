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

The cost: audit lines can be dropped too, after 4 MiB. A linked server has [a queue of its own](a-blocked-logger-holds-up-a-linked-server.md).
