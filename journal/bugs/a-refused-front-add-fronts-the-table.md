# A refused `front add` fronts the table

An independent test ran `front add` as a user who could only read. It exited with 3, "certainly not applied", but the table had its triggers, and its rows were served once `sql/` was reserved.

The command changes the database first and the cluster second, since a reservation is for good. Only the second part needed the rights `admin` and `write`.

It now first makes two requests that need those rights and change no data: it has the controllers skip a fencing token, and it checks the fronting mark in a batch with no write.
If the cluster fails after the database has committed, the command exits with 4 and says to run `front resume`. Removing the table again could fail in the same way, and would be wrong for `resume`.

The same kind had one more case. A connection that was lost during the database's commit counted as a refusal, as when a synchronous standby is away for over 10 s. `add`, `pause`, `resume` and `remove` now exit with 4 then.

Test: `FrontIT`.
