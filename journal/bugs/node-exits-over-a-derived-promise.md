# Node exited at a rerun, over a promise that the function had derived

An independent test found it, and [the first fix](connectors-outlasted-their-faults.md) covered only the view's own promises.

A snapshot's function starts two `async` helpers, and awaits them in turn. A rerun rejects the reads of both. The function ends at the first, nobody ever awaits the second, and Node exits on that rejection.

## The first attempt

Each run has a context of its own, by `AsyncLocalStorage`. Once a run is discarded, a hook of `node:v8` marks each promise that settles in its context as handled. The run that stands, and all other code, keep Node's usual rule.

| Option | Verdict |
|---|---|
| Never settle the discarded run's reads | It skips the function's `finally` blocks, and so keeps its locks |
| Answer them | It shows the function two instants |
| Listen for `unhandledRejection` | It changes the rule for the whole process. It misses a wrapped error, and an application's own listener still exits |
| Mark what settles in the same turn as the rejection | It misses a helper that waits for something in `finally` |

## Cost

On Node 20 and 22, `AsyncLocalStorage` turns on a hook for every promise of the process, from the first snapshot on. The second hook runs for 60 s after each rerun. Neither cost was measured.
A helper of a discarded run that rejects later than that still counts as unhandled. Within that time, its own mistakes go unreported.

## Tests

`client.test.ts` runs each case in a process of its own: derived promises, wrapped errors, slow cleaning up, a read after the run, and a rejection in the run that stands, which must still end the process.

## Taken back

An independent test found that this fix hid the unhandled rejections of unrelated code, if a snapshot had first opened a socket that both use. On Node 20, one snapshot also raised every later `await` from about 50 to 300 ns. Node still exited when a step failed, and not only at a rerun.
The test suggests noting each promise's run when the promise is made, and not when it settles. That would keep the cost.

## The fix that stands

It goes by the error, and not by the promise. The client remembers each error that a view throws. From the first of them on it wraps `process.emit`, and keeps back an `unhandledRejection` whose reason is such an error, or has one among its causes.
So an application's own listener does not hear of it, every other rejection keeps Node's rule, and no `await` pays anything. It covers reruns, failed steps, slow cleaning up and reads after a discarded run, with no limit of time.

Two things must still be heard:

- The snapshot's own rejection. It gets a copy of the error, which is nobody's.
- A failed read that the function never awaits, if the function returns. Say that `view.get(ban).then(note)` fails. The exit had kept "no ban" from being returned, so now the snapshot rejects.

What is left: a helper that replaces the error with one that names no cause, since nothing tells that from a mistake of its own. Its test is marked. And `--unhandled-rejections=strict` exits before any event.

An independent test of this fix found that `signal-exit` puts its own copy of `process.emit` back, and that `Promise.any` wraps errors without a cause. The client now looks at `process.emit` at each error, and into an `AggregateError`.
One of its cases also showed that a read which fails after the function has returned was hushed up. That is Node's to report again.
Jest gives tests a copy of `process`, so there the rejection still fails the test, as it did before.

## Helpers that outlive the function: tried, and taken back

A function that returns early, while another helper reads on, ends the process too. We kept back the errors of such late reads, and printed a warning.
An independent test then had a function return its helpers' promises by mistake. The caller awaited one, failed with that error, skipped the rest of its work, and exited with status 0. The error does not tell the caller's promise from a stray helper's, so we took this back.
It also found that a helper ends the process if it is still cleaning up after an earlier failure when the function returns. `client.test.ts` has both exits, marked, and the caller's case.

## Errors that a helper replaces: tried, and taken back

The error no longer tells, so we went by the moment. The view rejected in a turn of the event loop of its own. A hook of `node:v8` ran for that turn alone, and took over each older promise that settled in it.
The marked test passed, also under `--unhandled-rejections=strict` and Jest, and no hook ran between failures.

But not all that follows from a rejection is the function's. An independent test had another job wait in a limiter like `p-limit` for the helper's place. That job failed at once, and its unhandled rejection vanished. After a failed step it failed the snapshot instead.
Hiding an unrelated error is worse than the exit, so we took it back. `client.test.ts` now has that case.

Telling the two apart means noting each promise that the function makes, from its start. The hooks would then run for as long as any snapshot is open, which is the cost for which the first attempt was taken back.
