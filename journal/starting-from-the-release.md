# Starting from the release

The work after 7c8a25b4 failed all five of its full test runs, so none of its fixes reached a user. It is kept whole as commit 03daedd8.
It mixed fixes with features and speed work: compression, leased listings, decoders, several loops in a client, shared bulk jobs.

| Option | For | Against |
|---|---|---|
| Keep that tree, and take the features out | About 25 known bugs have a fix there, whole or in part | It has no commits of its own to revert. It changed 75 files of the client and 97 of the cache, where features and fixes share lines. Its flow control brought two more failing checks, and a collapse under saturated storage |
| **Go back to 7c8a25b4, and port the fixes** | That commit passes. Each fix arrives alone, with a test that fails without it | Fixes that rest on the new flow control must be written again |

We went back. A ported fix is checked like a new one. Entries of the unreleased work stay in this journal, marked as not shipped, since their figures and wrong guesses still teach.
