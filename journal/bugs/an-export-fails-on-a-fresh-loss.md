# `export --without-missing` failed if the group was lost while it ran

**Outdated.** An export is now [of one instant](../an-export-of-one-instant.md), so after such a loss a file starts over, and a pipe fails.

Found by an independent test of the operator's tools, on real processes: exit code 3 after 30 s.

**Cause.** The command chose once between the plain scan and a view without the lost groups.

**Fix.** When a page fails, `SurvivorScan` looks again. If another group has been lost, it goes on behind the last key in a view without that group. Starting over, as `backup` does, is not possible on a pipe.
Only positions that were still unread count as missing, and a file that lacks any gets no mark at its end.

**Test.** `WithoutMissingIT.anExportLeavesOutAGroupThatIsLostWhileItRuns`.
