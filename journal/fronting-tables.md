# Fronting existing PostgreSQL tables

**Not shipped.** The work is in history at 5e1d009c, as seven commits on 00fc8fae. That commit has the full entry under this name, the guide, and the rules.

It works on a real cluster. Its Spin models hold and catch 28 planted bugs, and the short `verify front` passes on PostgreSQL 15 and 18.
On four cores of a busy machine it added 0.86 to 0.97 ms to a commit, and took 3,403 to 3,975 commits a second, or about 2,000 in the worst sitting.

It stays out for these reasons:

- No full `verify front` has passed, and nobody but its author has tested it. The one full run read a partition that was being detached. That has since been fixed.
- A cache server that lacks the setting answers "not found" for a fronted key, which is a wrong answer. The setting must be the cluster's.
- The event triggers call functions that belong to the tables' owner, who can thus run code as a superuser.
- TLS, prefix users, `RF.STEP` and clients of 0.3.2 are untested on fronted keys.
