# Listing from memory while the tag is written

## The problem

With no listing, a catalog kept its 2,000 tables in one index key, which cost 23,000 conflicts and 516 MB of writes. A listing
had to be as fresh as a read, cost what its page holds, and stay in the owner's memory while its prefix is written.

## What to keep

These were weighed on paper, and the last built:

| Option | Verdict |
|---|---|
| Cache pages, and drop them on a write | A tag that is written is never listed from memory |
| A sorted index of the whole tag | The first page of a large tag would load all of it |
| Sort the entries | They are evicted one by one, so they cannot say that no key lies between two others |
| Stretches of the key order that are known whole, and kept current by each commit | Chosen |

Pages hold keys and versions only. Values would make a page's size unbounded, and be kept twice.

C3 throws away a fill that a write overlapped. For a page under steady writes that would be every fetch. But the owner knows each
commit, so it applies those that ended during the fetch on top of the answer, whether or not the answer had them.

## A page with a write in flight

Storage may have either state, and a backup may already have shown the new one. So memory cannot answer. Our first idea was to
wait for the commits that were out when the reader came, and ignore later ones. That is wrong: a later commit can land first,
and the page would then show a state that storage never had. Waiting until no key is marked is right, but under many writers
that moment never comes.

So the reader takes a claim on the prefix, like a batch that checks it. With one claim for each reader, readers and writers would
alternate and writes commit one at a time, so waiting readers share one.

A page of 116 keys, with three storage nodes, on a machine with a load of about 58 on 32 cores. Two runs of 5 s:

| 16 writers and 4 readers of one prefix | Batches/s | Reads/s | Median read | Pages from storage |
|---|---|---|---|---|
| Writers alone | 1,722 and 2,229 | | | |
| Readers alone | | 8,696 and 5,586 | 0.4 and 0.6 ms | 1 and 0 |
| Both | 1,948 and 1,971 | 529 and 538 | 7.9 and 7.7 ms | 0 |
| Both, reading the page and its values as one snapshot | 1,460 and 1,532 | 133 and 186 | 35 and 26 ms | 0 |

Plain listings cost the writers nothing that these runs can show. But each waits for a commit, as a read of a marked key does. A read of
storage took about 4.5 ms here, so for such pages memory saves storage's work and not the reader's time.

A page of 100 keys took 4.7 ms cold and 0.36 ms hot in a tag of 20,000 keys, and 4.3 and 0.38 ms in one of 500,000.

## In a snapshot

A page is like an absent key: equal answers at two times prove nothing, since a key can come and go. So each answer stands on its own
age. A backup has no age to give unless storage looks at the tag's tombstones, which costs more than the page. Only a page that is one
part of a snapshot asks for that.
