# `disown` refused after the manual's steps

An independent test found it on real processes. After a rollback, later storage nodes returned, and so did a cache server that had stood still. The operator took the steps that the manual gave for that state. `disown` exited with 3, and advised starting nodes that were running. No answer was wrong.

**Cause.** Two stops held at once. The cache server's word had also stopped the groups that were to be kept, and a replica holds that objection until it restarts. `/health` shows only the controllers' dispute, and the manual's row for it lacked the restart. `disown` needs those groups' leaders.

**Fix.** The row and the refusal now ask for that restart, after which the same test's `disown` succeeded. The nodes' behaviour is unchanged: a replica that dropped its objection by itself could do so while the cache server was only silent.

No test covers the wording.
