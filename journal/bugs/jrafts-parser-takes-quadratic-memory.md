# JRaft's parser takes quadratic memory

JRaft's jar holds protobuf code that was generated before a fix for a denial of service. When a field with one embedded message comes again, that code copies all that it has so far. A request of 10,000 repetitions allocated over 200 times its size. Only storage nodes and controllers can send one.

The bug stayed open for a release because we took it to need a new JRaft. It does not: the bytes pass through `Packet` first.

| Option | Verdict |
|---|---|
| Generate the classes anew, and put them before JRaft's | Two copies of a library's classes, and a build step that must follow its releases |
| Parse with `DynamicMessage`, which has the fix, and write the bytes out again | One more copy of every replicated value |
| Walk the message's tags, and refuse a second value of a field that holds one | Chosen. It skips over values, and copies nothing |

The walk looks only at a message's own fields. That is enough, since no embedded message of the nine kinds has one of its own, and a test keeps it so.
We did not time the walk. An append has about eight tags, and one more for each entry.

Test: `ProtobufTest`, which fails without the walk.
