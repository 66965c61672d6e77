# A reader can change or keep the bytes that it is lent

Found by a model that tested large values. A reader that wiped its secret after use wiped the client's copy, and later reads gave zeros. By reading, a buffer that was kept in linked mode showed other keys' bytes.

The buffers had been left writable on purpose, because checksums and parsers copy a read-only heap buffer before they read it. That cost is now paid. A reader that called `array()` must use `get`.

In linked mode the buffer belongs to the loan's scope, so any later use throws. Java 17 has no such scope, so the client empties the buffer when the reader returns.
A slice that the reader made and kept can still show other bytes. Only a copy of every value would prevent that, and `getAll` is that copy.

Tests: `CarelessCallersTest` and `LocalReadsTest`.
