/*
 * One statement reads two fronted keys while DDL commits (F6).
 *
 * Rows follow the statement's snapshot. Each key's query follows the session's cache of the catalog,
 * which may lag behind that snapshot, since a commit is announced after it can be seen, or run ahead of it.
 * Each commit swaps two schemas. With PARTITION, commits attach a partition and detach it in turn.
 * A read that is not started again must give each key what its snapshot shows.
 */
#define COMMITS 4

byte commits, announced, cached;

active proctype ddl() {
end:
  do
  :: commits < COMMITS -> commits++; announced++
  od
}

/* Any new lock or lookup may bring the cache up to date. */
inline mayCatchUp() {
  if :: cached = commits :: skip fi
}

inline query(result) {
  mayCatchUp();
#if defined(PARTITION) && !defined(BUG_ROWS_OF_ANY_PARTITION)
  result = (cached % 2 && snapshot % 2)
#else
  result = cached % 2
#endif
}

active proctype reader() {
  byte snapshot, first, second;
  bool again;
  mayCatchUp();
  snapshot = commits;
#if defined(PARTITION) && !defined(BUG_NO_WAIT_FOR_PARTITION)
  if
  :: snapshot % 2 -> announced >= snapshot; cached = commits
  :: else
  fi;
#elif !defined(PARTITION) && !defined(BUG_NAME_NOT_CHECKED)
  mayCatchUp();
  again = cached % 2 != snapshot % 2;
#endif
  query(first);
  query(second);
#if defined(BUG_STAMP_COMES_BACK)
  again = again || commits % 2 != snapshot % 2;
#elif !defined(BUG_NO_LATER_SNAPSHOT)
  again = again || commits != snapshot;
#endif
  assert(again || (first == snapshot % 2 && second == snapshot % 2))
}
