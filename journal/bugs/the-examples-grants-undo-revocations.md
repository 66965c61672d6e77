# The documented way to grant lets a delayed grant undo a revocation

Found by a model that ran the permission service. It paused the copy that held a grant's request, revoked at the other, and resumed. The user was allowed.

The service read the version when it finally handled the request, and so read the revocation's own. The catalog's `grant` and `join` had the same shape. The cache kept its promises.

| Option | Verdict |
|---|---|
| The front end reads the version | It moves the gap to the front end |
| Every `PUT` must have `If-Match` | Right, but a first grant needs two requests |
| `If-Match`, and without it only if there is no record | Chosen. A revocation leaves a record |

The catalog's methods take the version that the decision rests on.

`ifVersion(ABSENT)` holds again after a delete, where `Condition` said that a version never does. We corrected the text and the recipes, and not the behaviour:
to tell one absence from another, every read would need a tombstone's version, and storage would have to keep those for ever. That was wrong: see [the later fix](a-first-grant-undoes-a-delete.md).

The catalog also could not drop a table with more grants than a batch holds. It now deletes the table first, after which nothing leads to its grants.

Tests: `LinkedModeIT`, and the catalog's `Races` under `JavaClientIT`.
