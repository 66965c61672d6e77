# A fallback forgot a stalled write

## How it showed

A reviewing model found it by reading, and a model that tested ownership then showed it. With 8,000 writes stalled, an interrupted move and a controller that froze and woke,
53 keys were served from the cache older than a scan had shown them.

## Cause

`Fallbacks` replaced an attempt in two steps. A resend that looked in between gave its write up and unmarked the key, although the next tenure had the same token.
`HeldRange.stage` was also a plain field that other threads read.

## Fix

The table is published once for each change, and the field is volatile. [a-gap-in-the-fallbacks.md](../a-gap-in-the-fallbacks.md) has the options.

## Tests

`FallbacksRacesTest`, under Lincheck. The real case now has no stale key. No test can show the plain field, since Lincheck assumes sequential consistency.
