# A write through the gateway carries its own condition

## The problem

Most Redis libraries resend a write whose reply was lost, and carry on with a transaction after a reconnect. By 0.3.2 the gateway had
about 2,000 lines that guessed at this from traffic: hashes of each connection's last writes, holds on a first write, and *marks* in
the cluster for every open `WATCH` and `MULTI`. Each fix to them had opened a new gap, or refused a program that had met no fault.

A relay between real clients and real gateways lost one reply, while another client revoked the grant. The cells were chosen to probe
the limits, and say nothing of how often each occurs. One run of each, on 0.3.2:

| Client | Break seen after 0.4 s | Break within 250 ms | Break not seen | Other gateway |
|---|---|---|---|---|
| Lettuce, ioredis, redis-py, go-redis on one connection | kept | **undone** | **undone** | **undone** |
| go-redis with a used pool | **undone** | **undone** | **undone** | **undone** |

So the guesses caught 4 of 20 resends. Three more findings were worse:

- A `SET` that was sent only once waited in a paused gateway for 90 s, after its client had died, and then undid a revocation. The gateway's deadline starts when it reads a command. No guess about resends touches that.
- With no fault, the second run of a script that revokes with `DEL` got `UNKNOWN`, and the grant stayed. After one Lettuce program ended inside `MULTI`, another's unrelated `SET` was refused for 58 s.
- `CONFLICT 0` handed out the one version that holds again after a delete, even in reply to an exact one.

## Why no guess can be exact

1. A resent `SET` and a new, equal one are the same bytes, on a connection that may have any past.
2. A delayed `SET` and one that was just sent are the same bytes at the same time.
3. `MULTI` to `EXEC` after a lost `WATCH` are the bytes of a program that never watched, and the rest of a `MULTI` begins like a lone write.

In each pair one must be applied and the other must not. A server can only apply both or refuse both.

## Options

| | Keep the guesses | Run everything, as Redis does | Refuse by default (chosen) |
|---|---|---|---|
| Resent grants that undid a revocation | 16 of 20 | 12 of 12 | none; see below |
| A paused gateway | undoes it | undoes it | safe |
| Ordinary runs that were refused | 4 of 7 | 0 of 7 | every plain write, at once, with the remedy |
| Lines of the gateway | the same | 2,060 fewer | about 1,800 fewer |

The first is neither safe nor Redis. The second is honest, but leaves the very failure that the product exists for on the default path.
So the second is what the setting `plain-writes` gives, user by user.

| Also weighed | Why not |
|---|---|
| Arm a connection with a command that libraries do not replay | A pool resends on another armed connection |
| Require a `WATCH` of each written key | A pipelined `WATCH` is resent too |
| Allow the libraries that never resend | The paused gateway |
| Request ids with stored replies | Stock clients send none, and the ids need an expiry |
| Compare values, as Valkey's `SET IFEQ` does | Values come back: on Valkey 9.1 a grant applied again after a revocation to the old value |
| Let everybody send a `MULTI` that only reads | Spring reads only the reply to `MULTI`, so its writers would fail in silence. Only users who cannot write get that |
| A default of `none` for deployed gateways | Spring on Jedis reads no reply until its commit, and only logs that. An upgrade would drop such a program's writes unseen. So the setting is required |
| A default of `*` for local clusters | Programs would be built on it, and production would then need it |

## The argument

Each accepted write is one command that names, for every key that it writes, a version that a read gave. The owner checks and writes in
one step, and any write or delete of a key ends that version for good. So the command commits once at most, and never on top of a
write that its author had not seen. No state of the connection takes part, so none can be lost, and the gateway needs no memory or clock.

What stays: `CONFLICT` speaks of one copy. A library's own resend and a rival's equal command are the same bytes, so the reply can only say so.

## Smaller decisions

- **The version 0.** It meant both "has no value" and "an absence that lost its bound on the way", as through `toString()`. Now `ifAbsent()` is a condition of its own, and everything that takes a version refuses 0, so a lost bound fails loudly.
  Plain `RF.GET` and `get-all` still show 0, because programs test for it, and a change would make them take an absent key for a present one in silence.
- **A listing's check travels as a digest.** The gateway could have listed again and compared, but that costs a second round. The digest is the fingerprint that owners already check.
- **A batch that only checks answers `OK`.** The first design answered `0`, which reads as a version.
- **A failed `WATCH` fails the next `EXEC` for everybody.** The exceptions for pooled connections were guesses by the library's name.
- **A conflict inside `MULTI` on a key with no value gives a version that never holds.** That read is made in place, and has no bound. The next conflict or read gives a usable one.

## Wrong guesses on the way

- I told a prefix's conflict from a key's by its version being 0, as the message's comment said, and the stand-in for the client agreed. The real owner puts a bound on both.
  The reply now goes by which clauses name those bytes, and names both if a key and a prefix share them.
- The prototype checked the setting only at `MULTI`. A reader who opened one and was then given the `write` right could queue `RF.CAS`. `EXEC` checks it too now.
- The prototype kept the limit of 2,049 words, which let `RF.BATCH` write only 512 keys.

## Checks

`model/late-writes.pml` has 24,105 states, and catches eight planted bugs. `LateWritesTest` runs the shipped gateway on the simulated cluster,
and judges only by when commands were sent and how they were answered. Its first seed catches each of four planted bugs.

On real processes, with Lettuce, ioredis, node-redis and Jedis on their defaults, in the four ways of the first table. The first two resend, and the others throw:

| Run | 0.3.2 | Now |
|---|---|---|
| Revocations undone by `SET` | 6 of 16 | 0 of 16: it is refused |
| Revocations undone by `RF.BATCH`, whose first copy had committed | no such command | 0 of 16 |
| Of three sources of an absent key's version, those that undid a delete | 2 | 0 |
| Ordinary runs refused, with `plain-writes = *` | see above | 0 of 5 |

A gateway that was paused for 10 s undid none of five revocations. redis-py, go-redis and Spring were run only against 0.3.2, or the prototype.

## Costs

Measured on the prototype, on two shared cores.

| | Plain `SET` | `RF.GET`, then `RF.CAS` |
|---|---|---|
| Median of a write, three runs | 1.60, 1.62, 1.41 ms | 2.35, 2.23, 1.92 ms |
| Writes a second to one key by 8 writers, two runs | 2,006 and 3,852 | 303 and 548, with 7 tries each |

So a much-written key needs one writer, the Java client, or the setting. At 500 moves a minute over 8 ranges, 19 of 5,235 first grants needed one retry.
Without marks, `WATCH` to `EXEC` took 3.2, 2.8 and 2.5 ms, against 7.4, 6.3 and 6.0.

## Tests that changed

The three test classes for the guesses went with them, and so did `marks.pml`. The audit sent `RF.CAS key 0` for "write if absent". It now sends `SET NX`,
and for a delete `RF.GET` and `RF.CAD`, which it records apart from single commands. The story of the killed client expected what no rule can give a write
with no condition. It is now two stories that pass: one with a version, and one after the deadline.
