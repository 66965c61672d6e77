# Three hundred million keys

## The question

We wrote it down before the machines were started.

With 300 million keys and at least 200 GB, do the write rate and a load grow in line with the storage nodes? Does a refill end under writes? Is every acknowledged write there after a power loss?

One machine cannot say. All its nodes share one disk, which has no room for three copies, and killing a process there keeps what it had not synced.

A virtual machine has about 24 GB of disk for storage, and a copy takes up to 2.4 times its data. So the smallest cluster that holds 218 GB has 72 storage nodes.
To tell growth from size, each three nodes hold 12.5 million keys, and we run 3, 12 and 72 nodes. Each three also get one machine that loads, writes and runs a cache server.
