# Keeping decoded values

Evidence: unit tests, and one on a real cluster. The two timings below are from a model that tried the product, and were not repeated.

## The problem

An application that was built on the client found a hit on 19 KB of table metadata to take 0.3 µs, and parsing it 117 µs.
A cache of parsed objects is easy to write, and easy to write stale.

## Options

| Option | Why, or why not |
|---|---|
| Hang the object on the client's copy | Copies of up to 1 KiB lie in shared arrays and have no object to hang it on. A linked server's own keys have no copy at all. And each kind of object would need its own account of memory |
| Invalidate by recalls | It would put a second table under the leases' safety argument |
| A cache keyed by key and version | Dead versions keep their popularity, so the admission policy prefers them to the live one |
| Compare the bytes instead of the version | Safe even across clusters, but it keeps each value twice, and costs a hit in proportion to its size |
| **Read as usual, and keep one version and its object for each key, in Caffeine** | Freshness rests on the read alone. No other class of the client changed |

It is a module of its own, so that only those who use it depend on Caffeine.

A `Decoder` is bound to one client, because versions mean nothing across clusters: those that 0.1.0 founded all start at the same token.
A cluster that is created anew in an old one's place starts at a random token, which conditional writes rely on too.

Its versions may be lower than the old cluster's. So the decoder does not keep the higher of two versions, but the last that it was asked for.
A slow reader can thus cost a second parse, and never a wrong object.

Parsing happens inside Caffeine's `compute`, so a crowd that meets a new version parses it once. Eviction runs on the caller's thread, so the decoder starts no thread.

## What is weak

The default size of an object, eight times its value, is a guess for trees parsed from JSON. Measuring objects would need reflection into the JDK's modules.
In linked mode each read still copies the value to the heap before its version is compared.
