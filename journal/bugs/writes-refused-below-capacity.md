# Writes are refused although the cluster could commit them

Found by a model that tested flow control. All three causes were in the client's `WriteLine`.

| How it showed | Cause | Fix |
|---|---|---|
| Seconds after a surge, an idle cluster refused writes with a 300 ms timeout | The usual answer time was still the surge's, and refused writes could not correct it | It is forgotten once the link has been idle for 100 ms |
| After a pause of the application, new writes were refused | The pause counted as the server's time | Replies that waited for the client are not counted |
| A loop of `putAsync` failed after half its timeout | Every write that had waited so long was taken for a surplus | It is refused only if more wait behind it than the link's pace clears in its time left |

In a lasting overload the backlog is always that long by half the timeout, so the surplus is refused as before.
We first forgot the usual time only after an idle spell of that same length, which after a long surge was itself too long.

Tests: `WritesTest`.
