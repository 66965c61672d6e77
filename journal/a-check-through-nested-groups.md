# A check through nested groups

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `bench groups` on an idle machine of 8 cores, once at three sizes and once more at 25 groups.

## The problem

Written as the manual advised, a check over 25 nested groups took 6.9 ms, against 0.03 ms with each set in one value and 0.18 ms in SQL.
The aim was a hot check within twice the one-value form, and three times as fast as SQL. Leased listings and `listAll` are the client's half of that. This is the application's half.

## The baseline

The one-value form reads through a `Decoder`, so it parses nothing. That makes it about twice as fast as the form that set the aim, and the aim harder.
The SQL query is prepared, with a generic plan, on one connection.

## Steps

| Form of the example | Hot, 25 groups, µs | One value | Remark |
|---|---|---|---|
| One `listAll` for each level, then one grant key for each group | 81 | 16 | Short runs with little warm-up, so the ratio overstates it |
| The table's first 100 grants in one listing, and no regular expression on names that were read back | 18.5 and 20.4 | 13.2 and 13.0 | SQL took 178 and 163 |

The two changes, and the benchmark's fixes below, were not timed apart. Asking by group doubles the keys of a check, and each needs a name built and hashed.
It remains for tables with over 100 grants, where a listing would cost more than it saves. That path is tested, and not timed.

What is left is spread thinly. In a profile, building prefixes, naming pages, unpacking them, the snapshot's table of slots and the lookups of copies each took 6 to 12%.

On a shared machine whose cores never slept, SQL took only 72 µs, and the hot check 29. So the lead over SQL depends on what a wake-up costs: 8 to 10 times here, and 2.5 there.

## A wrong guess

The first hot runs had a p99 of 12 ms, and we suspected leases that lapse between runs. The client's counts showed nothing sent.
A flight recording showed the benchmark's own JVM: ZGC grew the heap from 32 MB to 2 GB, and each new page took 1 to 2 ms on that virtual machine. The command now sets a soft limit on its heap.

## What is weak

A cold check takes levels plus three round trips: the table's id, the user's groups, each level, and the grants. The first two could overlap, and so could the last.
It took 3.5 to 4.7 ms at every size, twice the one-value form or more, and 10 to 27 times the SQL query. We did not trace why a step of listings costs more than a step of keys.
