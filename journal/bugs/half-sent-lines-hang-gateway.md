# Half-sent inline commands used up the gateway's memory

Found by a model that tested the gateway. It found the second fault by reading.

7,000 connections each sent 60 KB of a line with no end, which needs no login. The gateway ran out of direct memory and answered nobody, with its health at 200. Netty's decoder collects up to 64 KiB of a line, outside the gateway's pool.

| Option | Verdict |
|---|---|
| A limit of a few KiB on lines | Breaks files of inline commands that work today. And ten bytes of a line can still pin the 64 KiB buffer that they came in |
| A subclass of the decoder | It is final |
| **Watch the decoder's buffer through its cumulator** | Chosen. What is left after a read is charged to the connection, and its buffer is shrunk to fit |

A line of over 1 KiB that is split across reads now needs a login and a pool that is less than half full. Otherwise only its name is kept, so that a lost `WATCH` still fails its `EXEC`, and it gets an error in its turn.

Half-sent arrays were counted, but never shed while each stayed within its connection's 32 KiB. Thousands of them could fill the pool for good. An unfinished command of over 2 KiB is now shed like a large one.

The HTTP port refused a new connection while 256 were open, so idle ones could fail `/health/live` and have the node killed. The oldest now makes way.

Tests: `MemoryTest.halfSentLinesAreCountedAndKeepNobodyOut`, the two after it, and `HttpEndpointTest`.
