# A user who could only read ran code as the tables' owner

Status: fixed. Tests: `aReadingRoleCannotPutOurTriggersOnItsOwnTable`, `ourTriggersRunNoneOfItsCodeEvenWithoutTheEventTriggers` and `onlyTriggersAndFourFunctionsWithNoArgumentsRunAsTheirOwner` in `OtherUsersTest`.

An independent test gave a role `pg_read_all_data`. That role put our trigger's function on a temporary table, whose key column had a type and a cast of its own. The function ran as its owner, cast the column to text, and so granted the role access.

Revoking `EXECUTE` is not enough, since a restore without privileges gives it back. So we went through each function that runs as its owner, assuming that anybody may call it.

| Function | |
|---|---|
| The row trigger | It uses `concat`, which calls a type's output function. Only a superuser can write one. The event trigger refuses our functions on another role's table. |
| `flush` | It checks that its table is ours before it looks at the row. |
| `before_ddl` | It ran before PostgreSQL checked the user's right, so anybody could end the generation with a refused `DETACH`. It now asks whether the user could own a fronted, partitioned table. |
| `after_ddl` | It locks and sets the fronting role's objects, and never selects from them or calls them. |
| `standbys_position` | It takes nothing, and only gives a position in the log. |
| `uninstall` | It does nothing while the fronting role's schema exists. |

Setup and `front resume` also revoke what default privileges gave others, except the right to dump. The fix has no cost that we know of.
