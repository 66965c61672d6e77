# Commands that do nothing and exit with 0

Found by a model that tested the operator's tools. The tests are in `WholeJobIT`.

| How it showed | Cause | Fix |
|---|---|---|
| `controllers remove localhost:PORT` removes nobody, and the operator then stops a voter | A removal is safe to repeat, so an unknown address counts as removed | The command exits with 1 if the address was no voter. The call stays as it is, since its own retries need that |
| `cluster down` on a renamed folder stops nothing | A process was known by the folder's path in its arguments | It is also known by its working folder, which follows a rename and not a copy |
| After an interrupted `cluster add controller`, `cluster up` waits 2 minutes and fails | The node was in the layout, but never became a voter | A file marks the addition, and the next command finishes it |

We first meant `cluster up` to add every controller that is no voter. That would undo an operator's `controllers remove`.

Knowing a process by its working folder had a side effect: `cluster up` on a renamed folder took the nodes for running, and waited for them in vain, since they use the old path.
It now says at once that `cluster down` must come first.
