# Two fronted values that were fresh, and misled

Both were found by trying the product as a catalog's team would, with default settings and no fault.

## A later column was left out

`front add` with no `--columns` took the columns that the table had at that moment. It read like `SELECT *`, but did not follow the table. A migration then added a column that narrows a grant, as one of OpenFGA's does, and a conditional grant read as an unconditional one.

| Option | Verdict |
|---|---|
| Follow the table, as `SELECT *` does | Each added column would empty the cache, could be of a type that we refuse, and could show readers a secret |
| Fail reads once the table has a column that the name lacks | Every migration of a fronted table becomes an outage |
| Require `--columns` | Chosen. The command then reads like the `SELECT a, b` that it is |

A name that 0.4.1 made keeps its columns, which `front status` shows.

## Two ids became one

A `bigint` was a JSON number. `JSON.parse` rounds above 2^53, so the grant of user 1745329871234567001 also let in the next id. The manual warned of it, which fixed nothing.

| Option | Verdict |
|---|---|
| A string only above 2^53 | A check that passes every test with small ids fails in production |
| A cast to text when the name is added | The usual migration from `int` to `bigint` would bring the numbers back |
| Overloaded functions, chosen by PostgreSQL | Not built. An `int` fits several of them, and a user's implicit cast would run as the fronting role |
| Look at the column's type in the query | Chosen. One regular expression quotes the numbers of a scalar or an array |

The database makes the values, so the spelling changes in one step, at `front setup`. That also ends the generation, so no cache holds both spellings.
`front add` refuses a database with the older routines. It could have set it up unasked, but that would change the values of the existing names under their readers.

Numbers inside a `json` or `jsonb` column stay as their writer made them. We did not time the extra expression, which runs only in a miss.

Tests: `ValuesTest`, and the seeded comparison with SQL, one of whose migrations makes a column `numeric`.
