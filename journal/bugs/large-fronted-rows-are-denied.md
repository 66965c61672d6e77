# Fronted rows past the limit failed as DENIED

An independent test read uncached fronted keys with over 16 MiB of rows together. That is past the documented limit, but the reason was `DENIED`, which points at credentials. One key with that much failed in the same way.

A server declines every fronted key that no retry can read as `FORBIDDEN`, with a cause. It cannot say `LARGE`: for one key of a read, that tells a client to ask again.
So the client now gives `TOO_LARGE` for these two causes. Nothing changes on the wire, and the gateway answers `ERR` as before.

Test: `FrontReadsIT.rowsPastTheLimitAreTooLarge`, which also keeps the words of the server and the client alike.
