/*
 * A database that restarts, fails over and is restored, under two cache servers and the leading
 * controller: rules H1 to H5 of docs/internals/postgres-history.md. Each server writes one key, in a slot of its own,
 * so a key's value is its slot's count. Either server may read either key from the database.
 *
 * Servers may be slow but do not die: promotion.pml has one that does. They answer without waiting
 * for the controllers' record, as those of release 0.3.2 may. rollback.pml has that wait (H8).
 * A machine that is rolled back with its memory is not modelled.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define FAULTS 2
#define WRITES 2
#define CLOSED 0              /* in place of an instance */
#define max(a, b) (a > b -> a : b)
#define known(s, k) marks[2 * (s) + (k)]

/* ---- Database ---- */
byte instance = 1, lineage, life;
byte logged[2];               /* on the primary's disk */
byte visible[2];
byte onStandby[2];
byte inBackup[2], backupLife;
byte faults, writes;

/* ---- Controller ---- */
byte admitted = 1, admittedLineage, levelLife;
byte level[2];
byte ruling = 1;
bool refused;
bool answered[2];

/* ---- Servers ---- */
byte gate[2] = 1, lifeServed[2];
byte marks[4];
byte sent[2], sentTo[2];      /* the write in flight, and its instance */
bool replied[2];              /* its commit has reached the standby, and the reply is on its way */

/* ---- What users were told ---- */
byte shown[2];
bool lost;                    /* the database lacks some of it, and nobody has accepted that */
bool gone[2];                 /* it lacks the server's write in flight */
bool stale[2];                /* it lacks a value in the server's cache */

#ifdef BUG_ANY_LATER_LIFE_TRUSTED
#define lacking (life < levelLife || (life == levelLife && (visible[0] < level[0] || visible[1] < level[1])))
#else
#define lacking (life < levelLife || visible[0] < level[0] || visible[1] < level[1])  /* H3 */
#endif

#ifdef BUG_INSTANCE_UNCHECKED
#define passes(s) (gate[s] != CLOSED)
#else
#define passes(s) (gate[s] == instance)
#endif

#ifdef BUG_NO_WAIT_FOR_SERVERS
#define complete (ruling == CLOSED)
#else
#define complete (ruling == CLOSED && answered[0] && answered[1])
#endif

inline goBackTo(k, count) {
  stale[k] = stale[k] || count < known(k, k);
  gone[k] = gone[k] || count < sent[k];
  lost = lost || count < shown[k];
  logged[k] = count; visible[k] = count; onStandby[k] = count
}

inline rule(next) { ruling = next; answered[0] = false; answered[1] = false }

inline beginLife() {
  life = max(life, levelLife) + 1; levelLife = life; instance++;
  level[0] = visible[0]; level[1] = visible[1]; onStandby[0] = logged[0]; onStandby[1] = logged[1];
  admitted = instance; admittedLineage = lineage; refused = false; rule(instance)
}

active proctype Database() {
end:
  do
  :: d_step { onStandby[0] = logged[0]; onStandby[1] = logged[1] }
  :: d_step { !lost -> inBackup[0] = visible[0]; inBackup[1] = visible[1]; backupLife = life }
  :: d_step { /* A restart shows every commit, whatever the standby has. */
       faults < FAULTS -> faults++; instance++; visible[0] = logged[0]; visible[1] = logged[1] }
  :: d_step { /* The synchronous standby takes over, which must lose nothing (H5). */
       faults < FAULTS && !lost -> faults++; instance++; lineage++;
       goBackTo(0, onStandby[0]); goBackTo(1, onStandby[1]);
       assert(!lost) }
  :: d_step { /* A restore on the same timeline. */
       faults < FAULTS && inBackup[0] <= logged[0] && inBackup[1] <= logged[1] ->
       faults++; instance++; life = backupLife;
       goBackTo(0, inBackup[0]); goBackTo(1, inBackup[1]) }
  :: d_step { /* An older copy takes over, in which a life was begun and never admitted. */
       faults < FAULTS && inBackup[0] <= logged[0] && inBackup[1] <= logged[1] ->
       faults++; instance++; lineage++; life = levelLife + 1;
       goBackTo(0, inBackup[0]); goBackTo(1, inBackup[1]) }
  od
}

active proctype Controller() {
end:
  do
  :: d_step { ruling != CLOSED && instance != admitted -> rule(CLOSED) }
  :: d_step { lacking && !refused -> refused = true; rule(CLOSED) }
  :: d_step { complete && !lacking && lineage == admittedLineage && life == levelLife ->
       admitted = instance; refused = false; rule(instance) }
  :: d_step { complete && !lacking && lineage != admittedLineage -> beginLife() }
  :: d_step { /* The operator accepts the loss. */
       complete && lacking && refused -> lost = false; shown[0] = 0; shown[1] = 0; beginLife() }
  od
}

inline tell(by, key, n) { known(by, key) = max(known(by, key), n); shown[key] = max(shown[key], n) }

inline read(k) {
  assert(!lost);
#ifndef BUG_SHOW_UNCONFIRMED
  if
  :: visible[k] > known(s, k) -> onStandby[0] = logged[0]; onStandby[1] = logged[1] /* H5 */
  :: else
  fi;
#endif
  tell(s, k, visible[k])
}

proctype Server(bit s) {
end:
  do
  :: d_step { /* Follows the ruling, and reports its level (H2). */
       if
#ifndef BUG_TENURES_KEPT
       :: refused || (ruling != CLOSED && lifeServed[s] != levelLife) -> stale[s] = false /* H4 */
#endif
       :: else
       fi;
       if
       :: ruling != CLOSED && lifeServed[s] != levelLife ->
            lifeServed[s] = levelLife; known(s, 0) = level[0]; known(s, 1) = level[1]
       :: else
       fi;
       if
       :: lifeServed[s] == levelLife ->
            level[0] = max(level[0], known(s, 0)); level[1] = max(level[1], known(s, 1))
       :: else
       fi;
       gate[s] = ruling; answered[s] = true;
       assert(gate[s] != instance || !stale[s]) }
  :: d_step { passes(s) && sent[s] == 0 && logged[s] == visible[s] && writes < WRITES ->
       assert(!lost);
       writes++; logged[s]++; sent[s] = logged[s]; sentTo[s] = instance; gone[s] = false }
  :: d_step { sent[s] > 0 && !replied[s] && sentTo[s] == instance && onStandby[s] >= sent[s] ->
       visible[s] = sent[s]; replied[s] = true }
  :: d_step { sent[s] > 0 && (replied[s] || sentTo[s] != instance) ->
       if
#ifdef BUG_ACK_AFTER_CLOSE
       :: replied[s] ->
#else
       :: replied[s] && gate[s] == sentTo[s] ->
#endif
            tell(s, s, sent[s]); lost = lost || gone[s]; stale[s] = stale[s] || gone[s]
       :: else
       fi;
       sent[s] = 0; sentTo[s] = 0; replied[s] = false; gone[s] = false }
  :: d_step { passes(s) -> read(0) }
  :: d_step { passes(s) -> read(1) }
  od
}

init { atomic { run Server(0); run Server(1) } }
