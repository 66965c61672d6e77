# The last share of an import judged the other shares' files

An independent test of [the fixes](../testing-the-first-fixes-of-0.4.1.md) gave `--partial` only to the share that had an empty file. The other share ended last, failed, and left the cluster closed.

The last share reads every file once more, to see that the cluster has no key of another source. It did so under its own `--partial`.
Now only the share that writes a file judges whether it may be partial. No refused file gets in that way, because the cluster opens only when each file has its receipt.

It costs nothing. The test is `ClosedClusterIT.eachShareDecidesWhetherItsOwnFilesMayBePartial`.
