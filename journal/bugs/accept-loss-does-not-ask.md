# `accept-loss` gave up acknowledged writes without asking

Found by a model that used the operator's tools.

**Cause.** The command looked and accepted in one step, and said how much was lost only afterwards.

**Fix.** It says how many commits are lacking and what follows, and asks. `--yes` answers for scripts, and no input is a no. The answer names the instance that was shown, so it accepts no other database's loss.
The controllers also forget an acceptance once the former database is back in use.

**Test.** `PostgresIT`, which answers with nothing, with no and with yes.

**Cost.** Scripts need `--yes`.
