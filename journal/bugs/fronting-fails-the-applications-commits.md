# Fronting made the application's own commits fail

Status: fixed. Tests: `AdministrationTest`, and `aCopyWorksAsItIs` in `RestoresTest`.

Independent tests found these.

| When | Cause | Fix |
|---|---|---|
| The cluster was down, and commits timed out in under 12 s. All failed, for good. | Each writer counted its own 10 s and its own 2.3 s. | The 10 s count from the relay's last heartbeat. The state counts the naps of the 2.3 s, so a cancelled commit leaves its share. |
| After `REASSIGN OWNED`, or a restore of `--no-acl` | Writers needed grants in the superuser's schema. | The fronting role owns all that they use. |
| After a move by schema and subscription | The secret was null, so the relay took the seat without knowing, and leaked two locks at each try. | The relay draws a secret when there is none, and the seat's answer is a boolean. |
| The transaction turned read-only. | The commit deleted a row and set a sequence. | The row is deleted when it is queued. A read-only commit waits for the relay to wake by itself, for up to 200 ms. |
| With `exit_on_error` | We give locks back by raising an error. | Our functions turn it off. |

Two more cases have entries of their own: [the first commit after an outage](the-first-commit-after-an-outage-waits.md), and [a read-only one](a-read-only-commit-cannot-end-a-generation.md).
