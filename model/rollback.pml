/*
 * A disk is rolled back on its timeline, which looks like a restart, while the cache server that
 * wrote last may be dead or stalled: rule H8 of docs/internals/postgres-history.md. history.pml has the rest.
 *
 * One server makes one write, which a reader may see first. Others write too, in the same slot.
 * The controllers may stay silent for ever, and the server then says nothing.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

/* ---- Database ---- */
byte instance = 1, count;
bool hasWrite;

/* ---- Controllers ---- */
byte admitted = 1, heard, committed;
bool restarted;

/* ---- Server ---- */
byte writtenOn, own, ruled = 1, recorded;
bool shown;

#ifdef BUG_RECORD_NOT_COMMITTED
#define kept heard
#else
#define kept committed
#endif

#ifdef BUG_RECORD_OF_ANOTHER_INSTANCE
#define isRecorded (recorded >= own)
#else
#define isRecorded (ruled == writtenOn && recorded >= own)
#endif

active proctype Database() {
end:
  do
  :: d_step { instance == 1 -> instance = 2 }
  :: d_step { instance == 1 && hasWrite -> instance = 2; hasWrite = false; count = own - 1 }
  od
}

active proctype Controllers() {
end:
  do
  :: d_step { admitted == instance && count < 2 -> count++; heard = count }  /* another's write */
  :: d_step { heard > committed -> committed = heard }
  :: d_step { !restarted -> restarted = true; heard = committed }
  :: d_step { instance != admitted && count >= heard -> admitted = instance } /* the lease has ended */
  :: assert(admitted == 1 || hasWrite || !shown)
  od
}

active proctype Server() {
end:
  do
  :: d_step { own == 0 && instance == ruled -> count++; own = count; writtenOn = instance; hasWrite = true }
  :: d_step { own > heard && instance == writtenOn -> heard = own }
  :: d_step { ruled != admitted -> ruled = admitted; recorded = 0 }
  :: d_step { ruled == admitted && instance == admitted -> recorded = kept }
#ifdef BUG_NO_WAIT_FOR_RECORD
  :: d_step { own > 0 -> shown = true }
#else
  :: d_step { own > 0 && isRecorded -> shown = true }
#endif
#ifdef BUG_DATABASES_WORD_WILL_DO
  :: d_step { own > 0 && instance == writtenOn -> shown = true }  /* It has waited in vain. */
#endif
  od
}
