# After going back a release, the nodes still ran the newer one

Found by an independent test, which unpacked 0.3.2, 0.4.0 and 0.3.2 into one folder. `--version` said 0.3.2, every node ran 0.4.0, and `backup` failed on a missing method.

**Cause.** The script ran the last `rangefence-launcher-*.jar` in the folder.

**Fix.** The build writes the name of the servers' jar into `lib/server-jar.txt`, which the script reads. The scripts of earlier releases cannot be changed, so the jar is now `rangefence-server`, which their pattern does not match.
A copy without a version in its name was the other option. Local clusters would then have started their nodes from another path than the archive of classes was made for.

**Test.** `ArchiveIT` unpacks over a later release's jar, and checks that the old pattern finds nothing. With a script that takes the last jar again, `nodesStartedByHandFormAClusterUnderTls` fails, as no node comes up. The test that uses `cluster up` passes even then.

The same test found that a local cluster could not go back to 0.3.2 after `cluster up --plain-writes`, a setting that 0.3.2 refuses. Release 0.4.1 goes back only to 0.4.0, which knows it, so nothing was changed for that.

Both scripts hold with 0.4.0 as the earlier release. The first needed a copy that runs `create`, which 0.3.2 did not have, and that packs `server-jar.txt` too.
