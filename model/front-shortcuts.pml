/*
 * A prepared query reads a fronted table while DDL commits (F6).
 *
 * A commit is seen by snapshots first, and announced to sessions afterwards. DDL on the table holds its lock
 * until then. A schema is renamed, and a child is added, with no lock that excludes the query.
 * Each is kept as a count of its commits. An answer must rest on the layout that its snapshot shows.
 */
#define COMMITS 2

byte table, schema, child;
byte announcedTable, announcedSchema;
bool ddlHasLock, readerHasLock;

active proctype ddl() {
end:
  do
  :: atomic { table < COMMITS && !readerHasLock -> ddlHasLock = true }
     table++; announcedTable++; ddlHasLock = false
  :: schema < COMMITS -> schema++; announcedSchema++
  :: child = 1 - child
  od
}

active proctype reader() {
  byte provenTable, provenSchema, plannedTable, plannedSchema;
  bool planned;
prove:
  atomic {
    provenTable = table; provenSchema = schema; planned = false;
#ifndef BUG_PROOF_TRUSTS_ITS_SNAPSHOT
    if :: announcedSchema != schema -> goto prove :: else fi
#endif
  }
end:
  do
  :: atomic { !ddlHasLock -> readerHasLock = true }
     if
     :: !planned || plannedTable != announcedTable || plannedSchema != announcedSchema ->
        plannedTable = announcedTable;
        plannedSchema = announcedSchema;
#ifndef BUG_NEW_PLAN_NEEDS_NO_PROOF
        if :: table != provenTable -> readerHasLock = false; goto prove :: else fi;
#endif
        planned = true
     :: else
     fi;
     atomic { /* It takes its snapshot. */
       if
#ifndef BUG_SCHEMA_NOT_CHECKED
       :: schema != provenSchema -> readerHasLock = false; goto prove
#endif
#ifndef BUG_CHILDREN_NOT_CHECKED
       :: child
#endif
       :: else -> assert(provenTable == table && plannedSchema == schema && !child)
       fi;
       readerHasLock = false
     }
  od
}
