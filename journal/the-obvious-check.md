# The obvious check is the right one

Four answers were partial, or true where they meant no. None needed a fault, and each was shown by a script on real processes of 0.4.1.

| The check | What it gave |
|---|---|
| `GET` of a fronted grant that was deleted | `[]`, so `GET`, `MGET`, a decoder and the exit code of `get` all allowed |
| `view.list(bans).names().contains(user)` with 1,001 bans | False for the last one |
| `if client.snapshot(may_read)` in Python, with an `async def` | A coroutine, which is true |
| The same with a generator, `map` or `filter`, in Python or Node | An iterator, which is true |

The manual warned of the first two. A warning does not reach the person who writes the check, so the answers changed.

## A key with no rows

[Earlier](bugs/a-fronted-key-always-exists.md) we kept `[]` for the programs that parse it. But such a program fails at its first null, and denies. One that tests for a value allows everybody, and says nothing.

| Option | Verdict |
|---|---|
| Servers hold and send a real absence | An absence has the version 0, so a kept one could not be told from a fleeting one, or from a later one. It would need ages and stamps, which the fronted database does not give. And an old and a new server would answer differently |
| **Servers keep `[]`, and the client shows it as an absence** | Chosen. The version that is confirmed, leased and recalled is the same as before, so no argument about hits, leases or snapshots changes, and nothing switches at `finish-upgrade` |

`ReadSet` is the only place that hands answers out, so it alone converts. The gateway, the command and decoders are built on it, and lost their special cases. `EXISTS` now works.
We first converted in linked mode too, and then found that a linked server holds no fronted rows: they all come through its client.

Only Python and Node keep a rule, of one line each. A new one may talk to a gateway of 0.4.1 during an upgrade, and would otherwise take its `[]` for a grant, which 0.4.1's own clients did not. Delete it with the upgrade from 0.4.1.

The simulation's fronted values had never included `[]`. A third of them are now that, and so are checked for freshness and for one instant.

## Listings

| Option | Verdict |
|---|---|
| Throw when a page is not the last | Safe, but the 1,001st member of a group becomes an outage |
| A new type for pages, with no `next()` on a listing | The clearest, but each program that follows `next()` as the manual said would stop compiling |
| **`list` follows the pages itself, in one snapshot** | Chosen. A loop over `next()` now ends after one turn, with all keys |

A cursor with a limit is refused by `list`, however few keys there are, so that the mistake shows at the first run. Pages are `listPage`. `RF.LIST` and `RF.PAGE` differ in the same way, and `RF.LIST` keeps the shape of its reply.
The pages of a whole listing stay packed, so the gateway can still count their memory before it unpacks them. The limit of 131,072 keys is that of `RF.READ`.

## Results that are not finished

Python looks at the result and not at the function, which also catches a lambda that returns a coroutine. Java needs no rule, since a future or a stream is no `boolean`.

## What we looked at and left

- Node's `get` gives an object, which is always true. Giving null would lose the version of a missing key, and a program that reads `.found` of a `Buffer` gets undefined, so a list of bans would allow. Unlike the cases above, this one is wrong for every missing key, so the first test of a denial shows it.
- `rangefence list`, and listings in Python and Node, were already whole.
- A listing under `sql/` is refused, and is not empty.

Tests: `FrontedReadsTest`, `FrontReadsIT`, `ListingTest`, `CommandsTest`, `test_answers.py` and `client.test.ts`.
