# A reader can change or keep the bytes that it is lent

Found by a model that tested large values. A reader that wiped its secret after use wiped the client's copy, and later reads gave zeros. By reading, a buffer that was kept in linked mode showed other keys' bytes.

The buffers had been left writable on purpose, because checksums and parsers copy a read-only heap buffer before they read it. That cost is now paid. A reader that called `array()` must use `get`.

In linked mode the buffer belongs to the loan's scope, so any later use throws. Java 17 has no such scope, so the client empties the buffer when the reader returns.
That left a slice which the reader had made and kept: it showed whatever came to lie there next. We first thought that only a copy of every value could prevent it.

| Option | Verdict |
|---|---|
| A buffer that can be revoked | `ByteBuffer` cannot be extended, and scopes need Java 22 |
| Never use lent memory again | A new buffer for each frame, and a new cell for each change of a copy |
| Copy every value, and nothing else | The gateway would put each value on the heap only to copy it to a socket |
| **`found` gets a copy, and `foundInPlace` a handle that can only be copied from** | Chosen. Existing readers are safe unchanged, and no view of the client's memory gets out |

Cost: a reader that overrides only `found` pays for a copy on the heap, as `getAll` does. The benchmark's reader now copies each value to a buffer of its own before it checks it. The gateway copies as often as before.

Tests: `CarelessCallersTest` and `LocalReadsTest`.
