# Any user of the database could forge the relay's acknowledgement

Status: fixed, but for two lesser powers. Tests: `OtherUsersTest`, and the model `front-restores`.

The manual admitted this as an assumption, and an independent test showed it: a role that could only connect took the advisory lock that stood for an acknowledgement, and its revoked grant was served for good.
With other locks it hung commits and all DDL. It also learned written keys, since an intent was a hash with a public seed.

| It was an advisory lock | Now |
|---|---|
| The acknowledgement | A value in a sequence. It depends on the writer's whole process id, or a user could have nonsense acknowledged under a writer's ticket. |
| The locks of the state, DDL, commands, the seat, the bell and all keys | Locks on empty views |
| An intent | It still is one, but from SHA-256 with the secret. A writer only tries it, and otherwise takes the intent on all keys. |
| A round's gate | It still is one, with a random number. A writer waits there for 20 ms at most, and then looks for its receipt. |

The test's scripts imitate the old locks, so their passing says little. `OtherUsersTest` pursues their goals against the new ones: it copies a waiting writer's ticket, holds every advisory lock that it has seen, and queues at the gate.

The lesser powers have [an entry of their own](any-ddl-keeps-fronted-tables-out-of-memory.md).
