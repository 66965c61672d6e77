# A database's owner could shadow the types of our functions

An independent test read this in ddffc513, which runs the front commands' DDL under the default search path so that the user's event triggers find their tables. No release had it.

The database's owner may put a schema ahead of `pg_catalog`. A domain `oid` there then became the type of a reader's argument, so its check could have run as the fronting role. We showed the wrong type, and did not go on to the call.

Every type in that DDL now has its schema. Tables and functions already had theirs. It costs nothing.

The test is `PlantedSchemasTest.ourCodeTakesNoPlantedTypeForABuiltInOne`.

## Setup's own variables

Another independent test then made the database's owner a superuser. Setup pins its search path first, but its variables are declared before that, so a planted `current_setting` or a domain `text` ran as the superuser.
Those names now have their schema too (`setupTakesNoPlantedTypeOrFunctionForABuiltInOne`). An inner block would not do, since the whole statement's types are looked up before any of it runs.
