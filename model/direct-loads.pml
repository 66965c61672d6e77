/*
 * A load that goes straight into storage: rule I11 of docs/internals/protocol.md.
 *
 * One key in one tablet, which may move once. It has three replicas, and a log that only grows, as
 * the models of admission show. Any replica may be wiped, and leads again only once it has applied
 * the whole log. The key's owner may cache its absence, or scan for its key set. A loader's request
 * may arrive at any time after it was sent. An operator may abandon the load. After the opening an
 * application may delete the key, and storage may forget the tombstone. A recovery may then give the
 * tablet up and start it anew, or find it as it was before the end of the load.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

bool logged;                  /* the log has an entry that gives the key its value */
bool applied[3] = true;       /* the replica has applied the whole log */
bool has[3];                  /* its engine has the value */
byte leader;
byte wipes;

bool ended;                   /* the tablet's floor shuts out loaders */
bool adopted;                 /* a recovery has started the tablet */
bool recovered, moved, stored, deleted, tombstone;
bool sent;                    /* a loader's keys are on their way */
bool open, whole;
bool knownAbsent;             /* the owner would answer "not found" by itself */

inline commit() {
  logged = true; stored = true;
  has[0] = true; has[1] = true; has[2] = true
}

proctype Replica(byte r) {
end:
  do
  :: atomic { wipes < 3 && applied[(r + 1) % 3] && applied[(r + 2) % 3] ->
       wipes++; applied[r] = false; has[r] = false;
       if :: leader == r -> leader = (r + 1) % 3 :: else fi }
  :: atomic { !applied[r] -> applied[r] = true;
#ifndef BUG_KEYS_BESIDE_THE_LOG
       has[r] = logged && stored
#endif
     }
  :: atomic { applied[r] -> leader = r }
  od
}

#ifdef BUG_ENDED_TABLET_TAKES_KEYS
#define admits true
#elif defined(BUG_NEW_TABLET_TAKES_KEYS)
#define admits (!ended)
#else
#define admits (!ended && !adopted)
#endif

active proctype Storage() {
end:
  do
  :: atomic { sent -> sent = false;
       if :: admits && !stored && !tombstone -> assert(!deleted); commit() :: else fi }
  :: atomic { !moved -> moved = true;
#ifdef BUG_END_STAYS_BEHIND
       ended = false
#endif
     }
  :: atomic { tombstone -> tombstone = false }
  :: atomic { open && !recovered -> recovered = true; ended = false;
       whole = false; knownAbsent = false; tombstone = false;
       stored = false; has[0] = false; has[1] = false; has[2] = false;
       if
       :: adopted = true /* Its fence lets keys in before the recovery could end the load. */
       :: deleted = false;
#ifndef BUG_RECOVERY_ENDS_NO_LOAD
          ended = true
#endif
       fi }
  od
}

#ifdef BUG_KEY_SET_WHILE_CLOSED
#define mayScan true
#else
#define mayScan open
#endif

active proctype Owner() {
end:
  do
  :: atomic { mayScan && !has[leader] -> knownAbsent = true }
  :: atomic { open && !stored -> knownAbsent = true }
  :: atomic { open ->
       assert(stored == (!knownAbsent && has[leader]));
       assert(!whole || stored || deleted) }
  :: atomic { open && stored ->
       stored = false; has[0] = false; has[1] = false; has[2] = false;
       deleted = true; tombstone = true }
  od
}

active [2] proctype Loader() {
end_begin:
  !open;
  if
  :: sent = true
  :: /* It goes through the owner, which reads the key, and then may fail to write it. */
#ifndef BUG_OWNER_ASKED_BEFORE_THE_END
     ended = true;
#endif
     atomic {
       if :: !open && !has[leader] -> knownAbsent = true :: else fi };
     atomic {
       if :: !open && !stored -> commit(); knownAbsent = false :: skip fi }
  fi;
end_read_back:
  has[leader];
#ifndef BUG_OPENED_WITHOUT_AN_END
  ended = true;
#endif
  atomic { whole = whole || !open; open = true }
}

active proctype Operator() {
  if
  :: skip
  ::
#ifndef BUG_ABANDONED_WITHOUT_AN_END
     ended = true;
#endif
     open = true
  fi
}

init { atomic { run Replica(0); run Replica(1); run Replica(2) } }
