# A hot key during a dump, and what one database carries

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: tests that count pages, and one run of each variant.

## The problem

While a long transaction is open, PostgreSQL keeps every version of a row. Each write of ours changes `value`, which two partial indexes name, so each also adds an entry to `objects_by_key`.
That index was unique by the key. So a write visited every dead version twice, once to find the live row and once to check uniqueness, and a read once. A lone writer of one key fell from 400 writes a second to 118 within two minutes.

## Options

| Option | Why, or why not |
|---|---|
| Remember the row's `ctid` | The check of uniqueness still visits every version. |
| Make updates heap-only | The partial indexes would have to go, and a lookup walks the same versions along their chain. |
| Put the version in the index, and take an advisory lock for each new key | A batch would take a lock for each key, and a few large ones fill the server's lock table. |
| Count each row's revisions in a new column, and index that | It works, but a new column stops every logical subscriber until it has the column too. |
| **Rank a key's first version 0 and later ones by version, told apart by the sign of `commit_id`** | The live row comes first, and two inserts of a new key still conflict. Existing rows are all first versions, so only the index is rebuilt. We chose this. |

The index no longer forbids two live rows by itself. A writer may find no row, while another inserts one and replaces it, so that rank 0 is free again. The insert waits for that other writer, so a second look afterwards sees its row,
and the writer takes its own back. A test holds that very order.

## Measurements

PostgreSQL 15 and the load shared one machine of 8 cores, with 4 GB of shared buffers and no standby. The load called the store directly.

| One key of 100 bytes, one writer, an old snapshot open | First 10 s | After a minute |
|---|---|---|
| 7c8a25b4: writes a second; the database's CPU for each | 298; 1.8 ms | 237; 2.8 ms |
| Now | 340; 1.5 ms | 385; 1.5 ms |

The price is a loop in place of one `insert ... on conflict`. With 8 stores and values of 200 bytes, new keys went from 27,900 to 22,100 a second, and overwrites from 32,900 to 29,900. Reads stayed at about 92,000.
Building the index refuses writes meanwhile, unless the operator has built it beforehand.

sizing.md has the figures for 20 KB. We expected 600 servers to be limited by connections. They were limited by the cost of a call: a server that has few requests sends each alone,
and a call costs the database 1.2 to 1.6 ms, whatever it carries. In the first seconds, while 600 stores in one process opened their connections, 1,273 of 12,000 writes failed.

## What is left

- A listing or a scan from the database still passes over the dead versions in its way.
- Reads behind a pooler are planned anew each time. We did not measure how much of the 1.2 ms that is.
