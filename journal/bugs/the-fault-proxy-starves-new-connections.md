# The fault proxy kept new connections waiting for seconds

**Open. The fix was taken back, and the scenario got more cores.**

Found by CI, on a commit that had passed a whole run on another machine. `verify upgrade` failed one check, "the gateway serves at the end": the first `SET` through the restarted gateway was refused after its 1.5 s, with "the server does not answer". No read of the load had failed, and no lease had run out. We had that message and no logs.

## The trace

The first guesses were a lost ping on a new link, a cache server whose loop stood still, and a gateway too cold to finish in time. A detour should have covered the first, and it needs a new connection too. So we suspected new connections as such.

A scratch copy of the scenario ran on six cores. At its end it restarted the gateway again and again, and timed the first commands. Another thread asked the proxy for its rules every 50 ms, over a new connection, which involves no node.

- The proxy took over 200 ms for that 216 times in about four minutes, and up to 2.4 s.
- During the longest wait, the gateway's links to three cache servers stayed in their handshake. All opened within 100 ms of the proxy's answer. Links that were already open were never quiet for more than about 0.4 s.
- Both carrier threads of the proxy were running or waiting for a core 95% of the time.

## The cause

The proxy started four virtual threads for each connection. By our reading of the JDK's scheduler, a new virtual thread goes to a shared queue, and a carrier looks there only when its own queue is empty. Steady traffic keeps that queue filled. We did not confirm this inside the scheduler.

So the test rig added a fault that no scenario had asked for. It also put rules in force late, since each command came over a new connection.

## The fix that we tried

| Proxy, on the same six cores | Waits over 200 ms | Its CPU, sampled for 5 s |
|---|---|---|
| Virtual threads on two carriers | 216, up to 2,411 ms | about 55% of a core |
| A platform thread in place of each, 1,542 in all | 1, of 221 ms, in a run that we ended after two minutes | 109% |
| **Two Netty event loops** | none in five minutes, with 25 restarts of the gateway | 30 and 35% |

Platform threads were the smallest change, but would have taken CPU from every scenario. An event loop serves each ready socket once a round, so it is fair by its design. The rules and their effects are as before. A caller that sends no preamble is no longer dropped after 30 s. No scenario's limit, load or seed changed.

On those six cores, a restarted gateway's first connection, `SET` and `GET` still took up to 1.3 s together, against about 0.3 s for later ones. Its code is cold then, and it opens each link at first need.

## The test

`FaultProxyTest.aNewConnectionAndANewRuleWaitForNoBusyVirtualThread` keeps every carrier busy, and then opens a connection and adds a rule. It passed on event loops, and is now marked as expected to fail.

## An independent review

A review by a model that had not written the change compared both proxies line by line. It found no lost, reordered or early byte, and no deadlock, busy loop or leak. Hold, cut, strand, delay and throttle act as before.

It found one defect. The proxy looks for a rule's marker in each read, and reads used to take 64 KiB. Netty's usual buffer shrinks to 64 bytes on a link that carries only pings, so the next write was split and its marker missed. A scenario that holds one write would then have waited in vain.

Reads have the fixed size again. A first fix set it after the preamble, and changed nothing, since Netty keeps the size's rule from the first read on. `aMarkerIsSeenInAMessageThatFollowsManySmallOnes` fails on both earlier forms. With that, the proxy is as strict as before.

## Why it was taken back

With that proxy, `upgrade` failed three runs of three on eight cores of a busy machine. One of them overlapped our own test that keeps every core spinning. In the other two, reads failed from 0.4 s on, while all nodes were still 0.4.0 and cold, and one also had a key out for 30.4 s.
So we compared the cold start of `verify churn --short --for 3s` on eight cores. A read's timeout is 5 s. The newer trees also had changes to the client.

| Proxy | Longest read in the first 8 s, ms |
|---|---|
| Virtual threads | 3,129; 2,785; 2,654 |
| Two event loops | 4,784; 4,259; 4,489 |
| The same, warmed up on a scratch proxy, with the quick compiler only | 2,375; 3,964; 3,735 |
| The same with eight loops | 3,080; 4,685; 4,325 |

A whole run of CI with the third row then failed `churn`: 19,738 keys failed from its first second on, and one was out for 36 s. A few builds and simulations ran beside it at idle priority.
On another machine, whose host was short of CPU, two trees that differed in the proxy alone both collapsed: 34,836 to 60,629 failed keys on event loops, and 22,629 to 41,892 on virtual threads, in eight runs each.
We did not find why a cheaper proxy makes a cold start worse. We also did not rule out that the same day's change to the store's write window slows the recovery.

## Sixteen cores for `upgrade`

The clients of each release send the usual load, so `upgrade` has it two or three times over. Even its two passing runs on eight cores were overloaded for 70 and 97 s, with 473 and 2,409 failed writes. The promises assume spare CPU.
On sixteen cores no write failed, and the longest read took 0.8 s. Its load, seed and limits are unchanged.

An independent review calls this a fair setting, **and an easing**: nothing now tests mixed releases under overload. It advises a bound on failed writes, which we have not added.

`churn`, `rolling-restart` and `snapshots` still require that no read fails during a cold start on eight cores. Their longest first reads take 2.6 to 3.7 s in passing runs, so a slower machine can fail them. The cold start is a known issue of the product.

Since 0.5.0 the test run plays `upgrade` on eight cores again, as `upgrade-starved`, beside the two runs on sixteen. Its promises about answers must hold, and so must each step.
Failed reads, a range that is out, a lease that runs out and a gateway that does not serve are named in the summary as a known issue, and do not fail the run.
