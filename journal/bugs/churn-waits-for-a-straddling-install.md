# `churn` waited for luck to make an install straddle tablets

Found by a full test run, in which every promise held and one check failed: "installs straddle tablets and are retried" saw 0 installs over 120 splits. **The test was wrong, and the system was not.**

## The cause

An owner cuts an install along the tablets that it knows, so one reaches past its tablet only if a split has happened that the owner has not heard of. Owners once learnt of a split only by running into it, so that
many splits made one. They now read the directory every second or two. By our estimate, 120 splits, with 8 moves a second among 1,034 ranges, then make one or two such installs on average, so that about one run in four has none.

## The fix

The churn is as it was: the same length, rate, splits and seed. After it, `StraddlingInstall` splits a tablet until it lies inside one range, moves that range, has the proxy hold the new owner's link to storage from
that very install on, splits the tablet, and heals. If the owner has not yet heard of the carving, its install straddles that instead. The old check stands unchanged. A new one sends the former owner's token beyond the cut, and must find it outranked: the old check never looked at the retry.

A try is void if storage moves the tablet or its lead in that moment, and there are four. A count that stays the same in all of them fails the scenario.

We first meant to order the split at the range's middle. A tablet is cut at its median key, wherever the order points, hence the carving.
