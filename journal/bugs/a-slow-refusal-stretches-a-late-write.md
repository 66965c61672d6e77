# A slow refusal let a killed client's write land later than promised

A review suspected it, and an independent test of 0.4.0 showed it on real processes.

## How it showed

An owner stood still for 1.9 s, and so refused a small put as too late. The client sent it again, and was killed. The key was revoked 1.7 s after the kill. The put arrived after 2.6 s, and undid the revocation. The promise is 1.5 s.

## Cause

After a refusal, the next attempt got twice the refused one's round trip. That was meant for a large value on a slow link, but a paused owner looks the same.

## Fix

A slow refusal now stretches only the time that a write gets for its size, and by 25 times at most. A small write gains about 0.1 s, which the margin for clock drift covers.

We thought of timing a ping instead, or of waiting for a second slow refusal. Another pause would fool either.

## Cost

A large write no longer gets through a link of under 10 KB a second.

An independent test of the fix found a worse price, which is [now mended](a-slowed-link-refuses-every-write.md): a link that had become slow got no small write through.

## Test

`WriteStoriesTest.aKilledClientsGrantUndoesNoRevocationThoughItsFirstAttemptTookLongToBeRefused`.

Within the 1.5 s, a killed client's unconditional write can [still undo a revocation](a-closed-clients-write-lands-later.md). Its test had been removed, and is back as one that is expected to fail.
