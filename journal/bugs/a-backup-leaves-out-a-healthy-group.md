# `--without-missing` left out a group that was only between leaders

Found by a model that looked for the cause of a test's failure, by reading.

**How it showed.** `backup` and `export` with that flag named a healthy group's keys as missing, and exited with 0. A handover of the lead shows no leader for 100 to 190 ms, and an election for longer.

**Cause.** Both took one look at storage's overview. Beside a lost group, that also left out a tablet that was just then moving between two healthy ones.

**Fix.** They look four times a second, until every tablet has a leader, or each that is out has been out in all of the last 41 looks. After a minute with neither, they fail.

**Options.** `recover` starts one timer again whenever more is missing, which steady moves of tablets would keep from ever ending. So each tablet has a count of its own.
It counts looks and not seconds, since one look can wait out an election of the controllers, whose new leader has no reports at first.

**Test.** `LostTabletsTest`.

**Cost.** With a lost group, each attempt starts 10 s later. That counts towards a backup's `--timeout`.
