# A leader that heard no server kept a moving range out

## How it showed

A model that recorded clients' requests cut the controllers from the cache servers for 40 s while ranges moved. One range of 16 took no writes until the repair. With the controllers paused instead, it fell back within seconds.

## Cause

The old owner's release arrived, but the grant never reached the target. After a second the leader installed the target's token itself. The old owner's fallback then found its guard gone, and the target had no token to offer.

## Fix

When both leases of an unfenced range are live, the leader puts off its own install until the next renewal of any server. Ranges of ended leases are fenced as before.
No safety argument changes: a fence may come at any time, and nobody serves the new token before it.

The first idea was to ask whether the leader hears no server. That takes 1.5 s to become true, and the install is due after 1 s. It also stays false if the cut is one-way, since greetings still arrive.
A server renews only after an answer, so a renewal shows both ways.

## Tests

`FallbackTest.aMoveWhoseGrantNeverArrivesFallsBackIfTheControllersLiveAndReachStorage`, which runs past a change of leaders, and `aMoveFallsBackIfTheControllersStillHearTheServersThatCannotHearThem`.

## Cost

The leader's install comes up to half a second later, and only when a live target has not made its own within a second.

## The next leader

A leader that hears nobody gives way after 6 s, and the next one kept some ranges out again. [That has its own entry](a-move-stays-out-if-controllers-die-in-turn.md).
