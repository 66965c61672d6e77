# Lease a listing under its prefix's hash

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: a model, seeds with planted bugs, held stories, and one timed run.

## The problem

An Iceberg catalog kept each set as keys under a prefix, as the manual advised. Its check over 25 nested groups took 6.9 ms, where one recursive SQL query took 0.18 ms,
and sets in one value 0.03 ms. A key could be leased and a page could not, so each group cost a round trip. The steps of a snapshot also ran one after another.

## In the client: a page is a key

A page gets a name, a digest of its contents for a version, and its rows for a value. The table of copies, its memory bound and its policy, the rounds of a snapshot and
shared copies then serve pages unchanged. The read set lost its separate slots for pages.

| Option | Judgement |
|---|---|
| A second table, of parsed pages | A hit would parse nothing. But admission, leases and recalls would be written twice, and two tables would have to divide one limit |
| A reserved kind of key for a name | Every string of bytes is a legal key, so a user could read a page as a value |
| **A name with its prefix's hash, which is never the hash of its own bytes** | It equals no key, and a recall of the prefix finds it. A hit has to compare the hash as well as the bytes |

All pages with one hash lie on one probe chain, so a listing of a million keys would crowd out its neighbours. Only first pages therefore have the prefix's hash, and only they are leased.
Later pages are revalidated. A set that is checked on each query seldom has over 1,000 members.

A digest is not quite a version: a key can come and go, and leave the page as it was. So a page follows the rule for an absence, and counts from its latest grant.
Without that, a snapshot combines an empty page that was leased long ago with a value that held only while the page was not empty. A story holds that case.

Values are read as keys, in a second step of the same snapshot. They then have their own leases and are stored once, and a page's size stays bounded.
The price is a second round trip where they are not leased. A check needs only the names.

## At the owner: how a write finds the leases

| Option | Judgement |
|---|---|
| Lease the whole tag | One line. But a catalog is one tag, and every commit of a table would recall every listing |
| Lease only prefixes that end in a separator, and block each of them for each write | No state, but a cost for every tagged write, and a rule that users must learn |
| A sorted index of leased prefixes | Exact, and could lease later pages. It keeps up to 4 KiB where a lease now takes 56 bytes, and needs a bound and an eviction of its own |
| **The lengths of the leased prefixes, for each slice** | A write hashes the start of its keys at those lengths, and looks in the table that keys use. Where no prefix is leased it reads one field |

The lengths are forgotten when the slice has no lease left. Prefixes of over 512 bytes are not leased, which bounds a write's work.

## The grant spans two loops

A key's grant registers the holder, looks at the entry again and sends, all in one turn of the link's loop. A page can be read only on its prefix's loop. Each of the three
simple orders is wrong, and `model/read-leases.pml` has a counterexample for each:

| Left out | What happens |
|---|---|
| Registering before the lookup | A write comes and goes between the lookup and the registration, and recalls nobody |
| Looking for claims | A write has done its recalls and waits for its turn. It has marked nothing yet, so the page is a hit |
| Looking for a recall since the registration | The recall overtakes the grant, and the client acknowledges a lease that it does not have yet |

We first meant to ask whether the holder's row was still held. But a second request can register it again after the recall, which hides that recall from the first.
So any recall on the link in between forfeits the grant. The window is two hops between loops, and the next read asks again.

## Steps side by side

| Option | Judgement |
|---|---|
| Gather the steps that begin while one is out, and send them next | Two round trips a level, since the first step leaves alone |
| Hold steps until the function or callback returns | A function that waits for its own step would hang |
| **A step joins the open query** | Its request leaves at once. All end together, which costs little, since each must be proven with the others anyway |

## Figures

A local cluster on 8 virtual cores, one blocking caller, and medians of the last of three turns of 1.5 s. Each level is one `listAll` or `getAll`, and a last step reads a grant for each group.

| Groups | Listings, leased | One value, leased | Listings, no copies | One value, no copies |
|---|---|---|---|---|
| 3 | 4.6 µs | 3.3 µs | 5.4 ms | 2.5 ms |
| 25, three to a parent | 22 µs | 19 µs | 7.4 ms | 4.2 ms |
| 241, three to a parent | 187 µs | 158 µs | 16 ms | 9.3 ms |
| 25 in a chain | 41 µs | 38 µs | 35 ms | 18 ms |

That machine's round trips were slow. The columns without copies show that a page which travels costs about twice a key: it has a message of its own, and changes loops twice at the owner.
Overlapping reads of one page do not share a request either. Neither matters while pages are leased.
