# With a full heap, a write can be applied twice

Found by a model that read the client's code; nobody has seen it on real processes. After a refusal the client sets a retry, and only then forgets the call.
If memory ran out in between, the link ended with that call still on it. The write was not in doubt, so the loss started it again, beside the retry, and both attempts were sent.

An attempt now marks itself as replaced before it sets anything up. If the retry cannot be set, the write ends at its timeout, as refused. Test: `RetryAtAFullHeapTest`.

The same reading found two flags that were set before their task was queued, in `locate` and in linked mode's own reads. A failure there stopped the refresh or the sweep for good. Both are now reset, and have no test.
