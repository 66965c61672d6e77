# A range that was granted back refused every write

An independent test of 0.4.0 found it on real processes.

## How it showed

All controllers died during a move, and the range fell back to its old owner. They came back, granted the range to that same server, and died again before they had recorded it.
The server served the range again, but answered every write with "the key's range has moved" until the controllers were back.

## Cause

A grant names the first map that can show it, and an owner refuses writes that were routed by an older map (C8). The fallback began its tenure with the number from the unrecorded grant, and that map was never published.

`RegrantedFallbackTest` played this very story and passed. It asked only whether the server had a version to give, and never whether any map could route a write to it.

## Fix

A range that is granted back keeps, for its fallbacks, the first map of the range that it replaces. No other server can have taken a write since that map, which is all that C8 needs.

The test proposed the lower of the grant's map and the server's own. We did not take that, since a server's own map can be older than another owner's tenure.

## Cost

None.

## Test

The controllers' stories now count a range as taking writes only if the server's map is new enough for its tenure. That alone made three cases of `RegrantedFallbackTest` and one of `FallbackTest` fail.
