/*
 * A fronted key's value is in memory only if the standby has it (F5).
 *
 * front.pml shows that an entry is fresh, so here a fill is one step, and so is a drop with its commit.
 * A value is the position of its commit in the log.
 */
#define NONE 255

byte logged, flushed, replicated, value;
byte entry = NONE, firstSight = NONE;

active proctype database() {
end:
  do
  :: atomic { logged < 4 -> logged++ } /* Another table's commit. */
  :: atomic { logged < 4 -> logged++; value = logged; entry = NONE;
#ifndef BUG_DROP_KEEPS_SIGHT
       firstSight = NONE;
#endif
#ifndef BUG_COMMIT_BEFORE_FLUSH
       flushed = logged
#endif
     }
  :: flushed = logged
  :: atomic { replicated < flushed -> replicated++ }
  od
}

active proctype owner() {
end:
  do
  :: atomic { entry == NONE ->
       if :: firstSight == NONE -> firstSight = flushed :: else fi;
       if :: replicated >= firstSight -> entry = value; firstSight = NONE :: else fi;
       assert(entry == NONE || entry <= replicated)
     }
  od
}
