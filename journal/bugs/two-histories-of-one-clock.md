# The upgrade scenario failed on a busy host

An independent run of the whole test suite on 0.4.0 found it.

## How it showed

`upgrade` and `upgrade-on-postgres` failed "the histories are tied closely enough", with 41 and 25 ms against a limit of 20. Nothing was wrong with the cluster.

## Cause

The old release's clients ran as its `verify record`, whose file does not say when it began. So the scenario estimated the offset from reads of each other's writes, as it must between machines. But both processes read one monotonic clock.

## Fix

A small main class of this release now runs on the old release's jars, and prints the clock's reading at which its history begins. The histories are merged exactly, and the estimate and its limit are gone. That is stricter, since a read that was stale by less than the blur used to pass.

A new format of the file would not have helped, since the old release writes it. The scenario checks that the client's class really came from the old release.

The scenario now starts from 0.4.0. That has the same cluster version, so the check that `finish-upgrade` refuses beside an old node runs only for a release with new formats. `ClusterVersionTest` still has it for a cache server. For storage nodes it used a stand-in for the handshake, so no test was left that ran `ReleaseCheck` against an older node. `ReleaseCheckTest` now does, in simulation, for controllers too. No test has an older node behind a real socket.

## Cost

The main class depends on the last release's recorder.

## Test

The two scenarios. Their first run after the change shared its cores with much other work, and both failed: keys were out for 85 and 140 s, and reads of both releases timed out. No read was stale. We did not trace that run. It had most writes refused, as in [a window that never reopens](a-write-window-never-reopens.md), which was not yet fixed.
