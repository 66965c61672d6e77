# `TRUNCATE` of a paused table emptied the cache

Status: fixed. Test: `truncateEndsOnlyAGenerationThatKeepsTheTable` in `DdlTest`.

An independent test saw it in the code. The trigger always closed the generation, so a load that began with `TRUNCATE` kept every other table out of memory.
It now does what a row with no known key does. It keeps the next generation from opening, and closes this one unless that leaves the name out.
