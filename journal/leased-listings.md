# Lease a listing under its prefix's hash

Evidence: a model, seeds with planted bugs, held stories, and `verify snapshots` and `verify upgrade`. [A check through nested groups](a-check-through-nested-groups.md) has the figures.

## The problem

A catalog kept each set as keys under a prefix, as the manual advised. Its hot check through nested groups took 1 to 10 ms, where one recursive SQL query took 0.1 to 0.25 ms,
and sets in one value 0.025 ms. A key could be leased and a page could not, so each group cost a round trip. The steps of a snapshot also ran one after another.

Commit 03daedd8, which was never released, has a first build of this. The tables name it where this one differs.

## In the client: a page is a key

A page gets a name, a digest of its contents for a version, and its rows for a value. The table of copies, the rounds of a snapshot and shared copies then serve pages unchanged.

| Option | Judgement |
|---|---|
| A second table, of parsed pages | A hit would parse nothing. But admission, leases and recalls would be written twice, and two tables would have to divide one limit |
| A reserved kind of key for a name | Every string of bytes is a legal key, so a user could read a page as a value |
| **A name with its prefix's hash, which is never the hash of its own bytes** | It equals no key, and a recall of the prefix finds it. A hit has to compare the hash as well as the bytes |

All pages with one hash lie on one probe chain, so a listing of a million keys would crowd out its neighbours. Only first pages therefore have the prefix's hash, and only they are leased.
Later pages are revalidated. A set that is checked on each query seldom has over 1,000 members.

A digest is not quite a version: a key can come and go, and leave the page as it was. So a page follows the rule for an absence, and counts from its latest grant.
Without that, a snapshot combines an empty page that was leased long ago with a value that held only while the page was not empty.

| For a version of 63 bits | Judgement |
|---|---|
| The highest version in the page, and the count | It looked exact. But commits land out of order, so a lower version can replace a deleted key |
| A plain digest (the first build) | Whoever chooses keys finds two pages with one digest in 2^32 tries |
| **SHA-256 over a secret of the client's and the page** | Eight bytes in each request, and nobody can search without the secret |

Values are read as keys, in a second step of the same snapshot. They then have their own leases and are stored once, and a page's size stays bounded.
The price is a second round trip where they are not leased. A check needs only the names.

## On the wire: a page is a key too

| Option | Judgement |
|---|---|
| A request for each page, with optional fields (the first build) | No new message. But copies, grants, timeouts, the window and hedged reads need a twin, and its reply would have to count recalls (R6) |
| An optional field of a read that says which keys are prefixes | A server of 0.3.2 would skip it, and answer that the prefix has no value |
| **A new message around a read** | A level of a check is one request to each server, with its keys. The server treats a page as a miss, and answers as for a key |

A server of 0.3.2 refuses the new message. The client then asks that connection in the old way, a page at a time and with no lease, at the price of one round trip.
At first those requests went through the read window. They get no receipt, so two that waited for storage held up the link, and `verify upgrade` lost 24 keys to a server that was "far behind". They now pass the window, and that seed passes.
The server shares one value among the late readers of a key. It must not do so for pages: equal pages can have different ages.

## At the owner: how a write finds the leases

| Option | Judgement |
|---|---|
| Lease the whole tag | One line. But a catalog is one tag, and every commit of a table would recall every listing |
| Lease only prefixes that end in a separator | No state, but a cost for every tagged write, and a rule that users must learn |
| A sorted index of leased prefixes | Exact, and could lease later pages. It keeps up to 4 KiB for a lease, and needs a bound and an eviction of its own |
| **The lengths of the offered prefixes, in 4,096 buckets by position** | A write hashes the start of its keys at those lengths, and looks in the table that keys use. Where no prefix was offered it reads one field |

The first build forgot the lengths when no lease was left. This one keeps them until the process ends, so they belong to one loop and the lease table knows nothing of them.
The price is a lookup for each such length in each later write. Prefixes of over 512 bytes are not leased, which bounds it. We did not time it.

## The grant spans two loops

A key's grant registers the holder, looks at the entry again and sends, all in one turn of the link's loop. A page can be read only on its prefix's loop.
The first build registered before the lookup, and gave the grant up if the link had carried any recall since. That window included a read of storage, and any key's recall closed it.

Now the prefix's loop makes an offer with the page, and the link's loop registers and then tests the offer. Only a recall of that prefix's bucket voids it. Each part is needed:

| Left out | What happens | Caught by, besides `model/read-leases.pml` |
|---|---|---|
| Looking for claims | A write has done its recalls and waits for its turn. It has marked nothing yet, so the page is a hit | Seeds, and a story |
| Voiding by a recall | A write comes between the lookup and the registration, and recalls nobody | 23 of 150 seeds |
| Looking at the tenure | A move has done its recalls, and the new owner writes | A story. Some seed in 1,000 does, but none of the first 150, since the tenure's end recalls again |

The usual seeds list with a random page size between many writes. So a new family of seeds lists often, and around each write.

## Steps side by side

| Option | Judgement |
|---|---|
| Gather the steps that begin while one is out, and send them next | Two round trips a level, since the first step leaves alone |
| Hold steps until the function or callback returns | A function that waits for its own step would hang |
| A step joins the open query (the first build) | A query must grow in any round, and a state machine hands the set between threads |
| **A step reads at once into a set of its own, and is proven in its turn** | An answer's span (S4) is true whichever set holds it. The query and the chain of futures stay as they were |

## 100,000 keys in one snapshot

The limit of 8,192 hid that each step copied, weighed and went over the whole set. The set now grows by doubling, and keeps running totals.
A step counts against the client's limit on open work by its new keys alone. The new limit, 131,072, is half of that one.

## What is weak

- Each page that travels changes loops twice at the owner, and has a reply of its own.
- Linked mode lists through its client, also under its own tags. So the function of such a snapshot starts twice.
- A move ends the leases of a whole tag, and each is taken again by a read of its own.
