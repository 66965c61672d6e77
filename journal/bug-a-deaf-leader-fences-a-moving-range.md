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

`FallbackTest.soDoesItIfTheyLiveAndReachStorage`, which runs past a change of leaders, and `andIfTheyStillHearTheServersThatCannotHearThem`.

## Cost

The leader's install comes up to half a second later, and only when a live target has not made its own within a second.

## What is left

A leader that hears nobody gives way after 6 s, and the next puts its marker on the last position of each storage group (I4). If the moving range holds one, its fallback ends there.
`FallbackTest.andIfItIsTheRangeThatTheirNextLeaderMarks` shows it, and is expected to fail. Neither of these was built:

| Option | Objection |
|---|---|
| Mark only once a server has renewed | Older copies of the controllers would not halt meanwhile, and those may be the ones that the servers hear |
| Mark another position if that range is unfenced | A range whose release never arrived looks fenced, and falls back too. Later leaders would also not know which range needs a fresh token before it moves |

## Controllers that die one after another

A model that recorded clients' requests killed the leader during moves, and the other two controllers just after the next election. Ranges that held a marker stayed out in 9 of 12 tries, for the cause above. This is open.

Twice a range with no marker stayed out too. `FallbackTest.aReleasedRangeFallsBackIfTheNextLeaderGrantsItAndDies` stages that, and is expected to fail.
By reading, the new leader knows of no move, so it frees the released range and grants it with no `Prefetch`. A server offers a token only for a range that it was asked to copy, and the old owner's guard has fallen.
Offering every unfenced grant would change which ranges M7 covers. It was not tried.
