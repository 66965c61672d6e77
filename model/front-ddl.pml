/*
 * Which DDL may commit with no closing (F9). front.pml has DDL that closes.
 *
 * One table is fronted, paused and granted at any moment, while one transaction alters or truncates it,
 * perhaps under an old snapshot. A closing is one step.
 * The invariant: that transaction does not commit while the open generation keeps the table.
 */
#define CHANGES 4

/* The catalog. "row" is the version of the table's row in pg_class, and "shape" that of its triggers. */
bool armed, hasTriggers, paused;
bool away; /* It has its triggers, but is detached, or its parent has another name. */
byte row, shape;

/* A generation that leaves the table out was opened on the shape 0. */
bool open = true;
byte openedOn;
bool openDdl, tableLock;

#define SHAPE (armed && !paused && !away -> shape : 0)

active proctype others() {
  if :: atomic { !tableLock -> hasTriggers = true; row++ } /* The user's own. */ :: skip fi;
end:
  do
  :: atomic { !tableLock && shape < CHANGES -> /* front add, or resume */
       open = false; armed = true; paused = false; shape++;
       row = row + !hasTriggers; hasTriggers = true
     }
  :: atomic { !tableLock && armed && !paused -> open = false; paused = true }
  :: atomic { !tableLock && row < CHANGES -> row++ } /* GRANT */
  :: atomic { armed && paused -> open = false; paused = false } /* Its schema gets its name back, with no lock. */
  :: atomic { armed -> open = false; away = !away }
  :: open = false
  :: atomic { !open && !openDdl -> open = true; openedOn = SHAPE }
  od
}

active proctype transaction() {
  bool old, sawArmed, sawTriggers, mayBeArmed, replaced, seesItsChange, sawAway;
  byte sawRow, sawShape;
  atomic { sawArmed = armed; sawTriggers = hasTriggers; sawRow = row; sawShape = SHAPE; sawAway = away }
  tableLock = true;
  if
  :: /* TRUNCATE fires the table's trigger. */
     if
     :: armed ->
#ifndef BUG_TRUNCATE_LETS_ONE_OPEN
        openDdl = true;
#endif
#ifndef BUG_TRUNCATE_ASKS_ITS_SNAPSHOT
        sawAway = away;
#endif
        open = open && (sawAway || openedOn == 0)
     :: else
     fi
  :: openDdl = true;
     atomic {
       if
       :: old = true
       :: sawArmed = armed; sawRow = row; sawShape = SHAPE
       fi;
       replaced = sawRow != row;
#if defined(BUG_OLD_SNAPSHOT_SHOWS_ALL_TRIGGERS)
       mayBeArmed = sawArmed || replaced;
#elif defined(BUG_FIRST_TRIGGER_UNSEEN)
       mayBeArmed = (old -> sawTriggers : sawArmed);
#else
       mayBeArmed = (old -> sawTriggers || replaced : sawArmed);
#endif
       seesItsChange = sawShape != 0 && !replaced;
#ifdef BUG_REPLACED_ROW_HIDES_DDL
       replaced = false
#endif
     }
     if
     :: mayBeArmed -> open = open && !seesItsChange && sawShape == openedOn && !replaced
     :: else -> openDdl = false
     fi
  fi;
  assert(!open || openedOn == 0)
}
