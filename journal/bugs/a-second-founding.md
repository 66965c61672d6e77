# Controllers that go back to just after `create` found the cluster again

Still open. `SecondFoundingTest` puts the controllers' log back to each entry of a founding, beside empty storage, and expects that nothing is served. With two entries, an empty cluster is.

## What was tried

Commit fea384a4, which is in the history and not in the product, lets only the leader that took the operator's word finish a founding. Any other leader waits for `create` again. A `create` that is still running repeats its word by itself, so an election in a founding costs nothing.
It also changes `founding.pml`, with a planted bug. We did not run that model.

With it, the log of two entries served nothing, and a second `create` finished the founding. But the test then failed at three entries, which we had not expected: the third is the one that ends the founding.

## Why it stayed out

At three entries we believe that the test is wrong, and not the product. Its empty storage has tablets that answer. Real placement makes no tablet once the founding has ended, and an empty PostgreSQL database has no id. We have only read that.

So the change needs a test with real placement, which somebody else must find as strict, and then a trial on real processes. There was no time for either, and cutting the loop short would have made the test pass by asking less.
