# The demo fails its own check

Found by models that ran the README's first command: about one run in four ended with "storage never saw the stalled write". `verify stalled-write` had the opposite fault, and could pass without any fence.

A held write is addressed to one storage node, and a new cluster moves its leaders in its first seconds. [a-write-that-meets-the-guard](../a-write-that-meets-the-guard.md) has the cause and the options.
Both now wait for the leaders to settle, and require that storage reports that very write as fenced. Tests: `DemoIT` and the scenario.
