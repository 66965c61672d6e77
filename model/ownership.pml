/*
 * One key, two cache servers, the controller and storage: guards (G), leases and moves (L) and the
 * cache server (C), by the rule names of docs/internals/protocol.md.
 *
 * Every step is one atomic action of one party. A message is a variable that its sender sets and
 * its receiver acts on at any later time or never, so all messages are delayed, reordered and lost
 * in every possible way. A paused process is one that takes no step.
 *
 * The controller and storage are one machine each: Raft is assumed. Time appears as the single fact
 * that the drift bound buys, in `termHasRunOut`. A value is the number of the write that
 * stored it, and 0 is "not found". Variables under "ghost" are read by assertions alone.
 *
 * Optional parts: GUARD_LOSS, HAND_OVER, DEPUTY_READS, REVALIDATION, KEY_SETS, RESTORE,
 * STORAGE_RENEWS, SUCCESSION.
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then
 * fails. TOKENS and WRITES bound the search. OVERLAPS adds the readers of a marked key.
 */

#ifndef TOKENS
#define TOKENS 2 /* A, B, A takes 3. */
#endif
#ifndef WRITES
#define WRITES 2
#endif
#define NOBODY 2 /* The servers are 0 and 1. */
#define NOTHING 7
#define has(set, n) (((set) >> (n)) & 1)
#define add(set, n) set = set | (1 << (n))

mtype = { Sent, Answered, Complete, Applied, Fenced };

/* A lease by its server's clock. In the last two it has lapsed, and a renewal is on its way back. */
mtype = { Valid, Lapsed, RenewedInTime, RenewedTooLate };

/* ---- Controller. A tenure goes by its first token. ---- */
byte issued;                  /* G1: the last token */
byte grantee[TOKENS + 1];     /* L5: the committed assignments, by token */
byte tenureOf[TOKENS + 1];
byte owner = NOBODY;
bool expired[2];
bool unreleased;              /* L10: the range was last taken from an ended lease */
byte graced;                  /* the set of tenures that began so */

/*
 * Tokens are numbered in the order of their grants, which also names their holders. Storage sees
 * `valueOf` that number. The two differ once restored controllers have issued a value again.
 */
byte reissued;                /* the grant that repeats the one before it, or 0 */
#define valueOf(t) ((reissued != 0 && (t) >= reissued) -> (t) - 1 : (t))

/* ---- Storage ---- */
byte guard;                   /* 0: none */
byte floor;                   /* G6 */
byte stored;

/* ---- Cache servers ---- */
typedef Server {
  mtype lease = Valid;
  mtype word;                 /* L10: storage's word. Sent, Answered, Valid or RenewedTooLate */
  bool askedOfKey;            /* the question names this key's range, and not only others */
  bool askedBeforeFence;
  byte heard;                 /* the last assignment applied */
  byte tenure;                /* 0: owns nothing */
  byte token;
  byte sequence;
  bool serving;               /* a guard of this tenure went in */
  bool mayWrite;              /* the guard of this very token went in */
  byte entry = NOTHING;
  byte hint = NOTHING;
  byte hintTenure;            /* M1: the tenure whose entry the hint was, or 0 */
  byte leftEntry = NOTHING;   /* M1: what its last tenure left, */
  byte leftTenure;
  bool leftAbsent;            /* whether its key set ruled the key out, */
  byte leftUnder;             /* and the guard under which that ended, or 0 */
  bool logged;                /* M1: it has sent a write since the copy began */
  byte mark;                  /* C4: the write in flight, or 0 */
  mtype fill;                 /* C3: a storage read that may still enter the cache */
  byte fillValue;
  mtype listing;              /* C9: how far the set of existing keys is */
  bool listed;                /* the key is in storage's list */
  bool inKeySet
};
Server server[2];

/* ---- Messages ---- */
typedef Write {
  byte token;
  byte version;
  byte travelling;            /* attempts on their way to storage */
  bool resent;
  mtype reply;
  byte routedBy;              /* the tenure that the client's map showed */
  byte expected = NOTHING     /* C7: the value that its condition was decided on */
};
Write write[WRITES + 1];      /* write[0] stands for the absence at first */
byte writes;
byte installsSent, installsConfirmed, releasesSent; /* sets of tokens */

byte replaced[TOKENS + 1];    /* M1: the guard that each token's install found */
byte copyTo = NOBODY;         /* M1: there is one copy in a run */

/* ---- One read, between its lookup and its answer ---- */
byte staleReadAt = NOBODY;
byte staleReadTenure;

/* ---- Ghost ---- */
byte fencedTenure;            /* L7: ownership passes at the install */
byte appliedWrites, refusedWrites;

/* ================================ Storage ================================ */

#ifdef BUG_ANY_HOLDER
#define isOwnGuard(t) (valueOf(t) == valueOf(guard))
#else
#define isOwnGuard(t) (t == guard)                                /* G10 */
#endif

inline install(t) {
  if
  :: valueOf(t) > floor && (valueOf(t) > valueOf(guard) || isOwnGuard(t)) ->  /* G2, G6 */
#ifdef SUCCESSION
     replaced[t] = guard;
#endif
     guard = t;
#ifdef STORAGE_RENEWS
     if
     :: tenureOf[t] > fencedTenure ->
        server[1 - grantee[t]].askedBeforeFence = (server[1 - grantee[t]].word != 0)
     :: else
     fi;
#endif
     add(installsConfirmed, t);
     fencedTenure = (tenureOf[t] > fencedTenure -> tenureOf[t] : fencedTenure)
  :: else
  fi
}

#ifdef BUG_FENCING_OFF
#define guardAdmits(w) true
#else
#define guardAdmits(w) (valueOf(write[w].token) == valueOf(guard))  /* G4 */
#endif

#ifdef BUG_RESEND_BY_VERSION
#define isResend(w) (write[w].version == write[stored].version)
#else
#define isResend(w) (w == stored)                                 /* G10: the same write */
#endif

#ifdef BUG_RESEND_APPLIES
#define isNewer(w) true
#else
#define isNewer(w) (write[w].version > write[stored].version)     /* G5 */
#endif

inline apply(w) {
  write[w].travelling--;
  if
  :: guardAdmits(w) && isNewer(w) ->
     assert(write[w].routedBy >= fencedTenure);                   /* promise 3: never late */
     assert(!has(appliedWrites, w));                              /* promise 3: never twice */
     assert(!has(refusedWrites, w));                              /* promise 3: never once refused */
     assert(write[w].expected == NOTHING || write[w].expected == stored);
     add(appliedWrites, w);
     stored = w;
     write[w].reply = Applied
  :: guardAdmits(w) && !isNewer(w) ->
     write[w].reply = (isResend(w) -> Applied : write[w].reply)
  :: else -> write[w].reply = Fenced
  fi;
  write[w].reply = (server[0].mark == w || server[1].mark == w -> write[w].reply : 0)
}

#ifdef BUG_ANY_GUARD_RENEWS
#define guardIsFor(s) true
#else
#define guardIsFor(s) (guard != 0 && grantee[guard] == s)         /* L10 */
#endif

inline loseGuards() {
#ifndef BUG_NO_FLOOR
  floor = valueOf(guard);                                         /* G6 */
#endif
  guard = 0
}

active proctype Storage() {
  byte n;
end:
  do
  :: atomic { select(n : 1 .. TOKENS); if :: has(installsSent, n) -> install(n) :: else fi; n = 0 }
  :: atomic { select(n : 1 .. WRITES); if :: write[n].travelling > 0 -> apply(n) :: else fi; n = 0 }
  :: atomic { select(n : 0 .. 1);                                 /* G8 */
       if
       :: server[n].fill == Sent -> server[n].fill = Answered; server[n].fillValue = stored
       :: else
       fi; n = 0 }
#ifdef KEY_SETS
  :: atomic { select(n : 0 .. 1);
       if
       :: server[n].listing == Sent -> server[n].listing = Answered; server[n].listed = (stored != 0)
       :: else
       fi; n = 0 }
#endif
#ifdef STORAGE_RENEWS
  :: atomic { select(n : 0 .. 1);
       if
       :: server[n].word == Sent && (!server[n].askedOfKey || guardIsFor(n)) -> server[n].word = Answered
       :: else
       fi; n = 0 }
#endif
#ifdef GUARD_LOSS
  :: d_step { guard != 0 -> loseGuards() }
#endif
  od
}

/* ================================ Controller ================================ */

inline grant(s, tenure) {
  issued++;
  grantee[issued] = s;
  tenureOf[issued] = tenure;
  graced = graced | (unreleased << tenure);
  owner = s
}

/*
 * The controller counts a term from a renewal's receipt and the server a shorter one from its
 * sending (L2). Within the drift bound, the server's count has therefore run out first.
 */
#define termHasRunOut(s) (server[s].lease == Lapsed || server[s].lease == RenewedTooLate)

#ifdef BUG_RENEW_AFTER_EXPIRY
#define mayRenew(s) true
#else
#define mayRenew(s) (!expired[s])                                 /* L3 */
#endif

/* A fence by the controller itself (L7) is a grant whose holder installs and does no more. */
active [2] proctype ControllerFor() {
  byte s = _pid - 1;
end:
  do
  :: d_step { owner == NOBODY && !expired[s] && issued < TOKENS && (issued > 0 || s == 0) ->
       grant(s, issued) }
  :: d_step { owner == s && has(releasesSent, tenureOf[issued]) -> owner = NOBODY }  /* L5, L6 */
  :: d_step { server[s].lease == Lapsed && mayRenew(s) -> server[s].lease = RenewedInTime }
  :: d_step { owner == s && termHasRunOut(s) -> expired[s] = true; owner = NOBODY;
#ifdef STORAGE_RENEWS
       unreleased = true
#endif
     }
#ifdef GUARD_LOSS
  :: d_step { owner == s && issued < TOKENS && guard == 0 && has(installsConfirmed, issued) ->
       grant(s, tenureOf[issued - 1]) }                           /* G6: a fresh token */
#endif
#ifdef RESTORE
  /* The last grant is forgotten, and its value issued to the next owner. */
  :: d_step { owner == NOBODY && !expired[s] && issued < TOKENS && reissued == 0 && issued > 0 ->
       grant(s, issued); reissued = issued }
  :: d_step { owner == s && issued < TOKENS && issued == reissued ->
       grant(s, tenureOf[issued - 1]) }                           /* It was outranked. */
#endif
  od
}

/* ================================ Cache server ================================ */

#define me server[s]

#ifdef BUG_EXPIRY_IGNORED
#define leaseHolds true
#else
#define leaseHolds (me.lease == Valid || me.word == Valid)        /* C1, L4, L10 */
#endif

/*
 * The grace counts from after the fence, and storage's word from when it was asked for, for less
 * long. So the grace outlasts the word for any question that was sent before the fence.
 */
#define wordRuns(t) (server[t].askedBeforeFence && server[t].word != RenewedTooLate)

#ifdef BUG_NO_GRACE
#define graceIsOver true
#else
#define graceIsOver (!has(graced, me.tenure) || !wordRuns(1 - s)) /* L10 */
#endif

#if defined(STORAGE_RENEWS) && !defined(BUG_TENURE_BEGINS_OUTSIDE_TERM)
#define mayBegin (me.serving || me.lease == Valid && graceIsOver) /* L10 */
#else
#define mayBegin graceIsOver
#endif

inline endWord() { me.word = 0; me.askedOfKey = false; me.askedBeforeFence = false }

#ifdef BUG_TERM_FROM_REPLY
#define afterLateRenewal Valid
#else
#define afterLateRenewal Lapsed                                   /* L2 */
#endif

/* Clears what nothing will look at again, which merges many equal states. */
inline forget(w) { write[w].reply = 0; write[w].resent = false }

inline discardFill() { me.fill = 0; me.fillValue = 0 }

inline dropKeySet() { me.listing = 0; me.listed = false; me.inKeySet = false }

inline endTenure() {
  me.tenure = 0; me.token = 0; me.sequence = 0; me.serving = false; me.mayWrite = false;
  me.entry = NOTHING; me.hint = NOTHING; me.hintTenure = 0; discardFill(); forget(me.mark); me.mark = 0;
  dropKeySet()
}

inline hearAssignment() {
  me.heard++;
  if
  :: grantee[me.heard] == s && (tenureOf[me.heard] == me.heard || tenureOf[me.heard] == me.tenure) ->
     me.tenure = tenureOf[me.heard];                              /* A fresh token keeps the rest. */
     me.token = me.heard;
     me.sequence = 0;
     me.mayWrite = false;
     add(installsSent, me.token)
  :: else
  fi
}

#ifdef REVALIDATION
/* The client is told to use its copy if the versions are equal, whichever copy it has. */
#define misleads(copy, value) (has(appliedWrites, copy) && copy != value && \
  write[copy].version == write[value].version)
#define isLatest(value) (value == stored && !misleads(1, value) && !misleads(WRITES, value))
#else
#define isLatest(value) (value == stored)
#endif

/*
 * A read that finds storage's latest value is right whenever it is answered. One that finds anything
 * else must be stopped by the check that follows the lookup, however long the pause between them.
 */
inline checkAfterLookup() {
  assert(me.tenure != staleReadTenure || !leaseHolds);            /* C1; promise 2 */
  staleReadAt = NOBODY;
  staleReadTenure = 0
}

#if defined(BUG_FILL_OVERLAPS_WRITE)
#define mayFill me.serving
#elif defined(BUG_FILL_BEFORE_GUARD)
#define mayFill (me.tenure != 0 && me.mark == 0)
#else
#define mayFill (me.serving && me.mark == 0)                      /* C3 */
#endif

inline filled() {
  if
  :: me.hint != NOTHING && write[me.hint].version == write[me.fillValue].version ->
     me.entry = me.hint                                           /* L9: the bytes were here */
  :: else -> me.entry = me.fillValue
  fi;
  me.hint = NOTHING; me.hintTenure = 0;
  discardFill()
}

#ifdef BUG_LISTING_BEFORE_GUARD
#define mayList (me.tenure != 0)
#else
#define mayList me.serving                                        /* C9 */
#endif

#ifdef BUG_KEY_SET_IGNORES_MARKS
#define keySetAtFirst false
#else
#define keySetAtFirst (me.mark != 0)                              /* C9 */
#endif

#ifdef BUG_OLD_MAP_ACCEPTED
#define mapIsCurrent(t) true
#else
#define mapIsCurrent(t) (t >= me.tenure)                          /* C8 */
#endif

inline sendWrite(tenureInMap) {
  writes++;
  me.sequence++;
  write[writes].token = me.token;
#ifdef BUG_VERSION_WITHOUT_TOKEN
  write[writes].version = me.sequence;
#else
  write[writes].version = valueOf(me.token) * (WRITES + 1) + me.sequence;  /* G5 */
#endif
  write[writes].routedBy = tenureInMap;
  write[writes].expected = me.entry;                              /* C7 */
  write[writes].travelling = 1;
  me.entry = NOTHING;                                             /* C4 */
#ifndef BUG_FILL_OVERLAPS_WRITE
  discardFill();                                                  /* C3 */
#endif
#ifndef BUG_WRITE_NOT_NOTED
  me.inKeySet = (me.listing != 0);                                /* C9 */
#endif
#ifdef SUCCESSION
  me.logged = (copyTo != NOBODY);                                 /* M1 */
#endif
  me.mark = writes
}

#ifdef BUG_REFUSE_AFTER_DOUBT
#define onlyAttempt(w) true
#else
#define onlyAttempt(w) (!write[w].resent)                         /* C6 */
#endif

inline settleWrite(w) {
  if
  :: write[w].reply == Applied ->
     assert(has(appliedWrites, w));                               /* promise 1 */
     me.entry = w                                                 /* C5, C6 */
  :: write[w].reply == Fenced && onlyAttempt(w) ->
     assert(!has(appliedWrites, w));                              /* promise 3 */
     add(refusedWrites, w)
  :: else                                                         /* The outcome is unknown. */
  fi;
  forget(w);
  me.mark = 0
}

#define other server[1 - s]

#ifdef BUG_ANY_GUARD_SUCCEEDED
#define succeeds (other.leftUnder != 0)
#else
#define succeeds (other.leftUnder != 0 && other.leftUnder == replaced[me.token])  /* M1 */
#endif

#if defined(BUG_LAST_OWNERS_WRITES_UNNAMED)
#define unwritten (!me.logged)
#elif defined(BUG_OWN_WRITES_UNLOGGED)
#define unwritten (!other.logged)
#else
#define unwritten (!me.logged && !other.logged)                   /* M1 */
#endif

#ifdef BUG_INHERITED_SET_LACKS_OWN_WRITES
#define ownWritesOfKey false
#else
#define ownWritesOfKey me.logged                                  /* M1, C9 */
#endif

#define ofLastTenure (me.hintTenure == other.leftTenure)          /* M1 */

/* Hits, shared misses and reads that waited for a write all answer from `entry`. */
active [2] proctype CacheServer() {
  byte s = _pid - 3;
end:
  do
  /* The lease. */
#ifdef STORAGE_RENEWS
  :: d_step { me.lease == Valid && owner == s ->                  /* The term's end counts as a word. */
       me.lease = Lapsed; endWord(); me.word = Valid }
  :: d_step { me.word == 0 && me.lease != Valid -> me.word = Sent; me.askedOfKey = me.serving }
  :: d_step { me.word == Answered -> me.word = Valid }
  :: d_step { me.word == Answered -> me.word = RenewedTooLate }
  :: d_step { me.word != 0 -> endWord() }
#ifdef BUG_WORD_FROM_REPLY
  :: d_step { me.word == RenewedTooLate -> me.word = Valid }
#endif
#elif !defined(NO_LAPSES)
  :: d_step { me.lease == Valid && owner == s -> me.lease = Lapsed }
#endif
  :: d_step { me.lease == RenewedInTime -> me.lease = Valid }     /* L4: it keeps its entries */
  :: d_step { me.lease == RenewedInTime -> me.lease = RenewedTooLate }
  :: d_step { me.lease == RenewedTooLate -> me.lease = afterLateRenewal }
  :: d_step { expired[s] ->                                       /* It joins anew. */
       endTenure(); endWord(); me.heard = issued; me.lease = Valid; expired[s] = false }

  /* Ranges come and go. */
  :: d_step { me.heard < issued -> hearAssignment() }
  :: d_step { !me.mayWrite && has(installsConfirmed, me.token) && mayBegin ->
       me.serving = true; me.mayWrite = true; unreleased = (unreleased && (owner != s || me.token != issued)) }
  :: d_step { me.tenure != 0 ->
#ifdef SUCCESSION
       me.leftEntry = me.entry; me.leftTenure = me.tenure;
       me.leftAbsent = (me.listing == Complete && !me.inKeySet);
       me.leftUnder = (me.mayWrite -> me.token : 0);
#endif
       add(releasesSent, me.tenure); endTenure() }
#ifdef SUCCESSION
  /* A copy begins before the install is answered. Its pages come at any later time. */
  :: d_step { copyTo == NOBODY && !me.serving -> copyTo = s }
  :: d_step { copyTo == s && other.entry != NOTHING ->
       me.hint = other.entry; me.hintTenure = other.tenure }
  :: d_step { copyTo == s && other.leftEntry != NOTHING ->
       me.hint = other.leftEntry; me.hintTenure = other.leftTenure }
  :: d_step { me.mayWrite && me.hint != NOTHING && succeeds && ofLastTenure && unwritten ->
       me.entry = me.hint; me.hint = NOTHING; me.hintTenure = 0 }
  :: d_step { copyTo == s && me.mayWrite && me.listing == 0 && succeeds && other.leftAbsent ->
       me.listing = Complete; me.inKeySet = ownWritesOfKey }
#endif
#ifdef HAND_OVER
  :: d_step { me.tenure != 0 && !me.serving && me.hint == NOTHING ->  /* prefetched at any time */
       me.hint = 0 }
  :: d_step { me.tenure != 0 && !me.serving && me.hint == NOTHING -> me.hint = stored }
#ifdef BUG_HINT_UNCONFIRMED
  :: d_step { me.serving && me.hint != NOTHING && me.mark == 0 && me.sequence == 0 ->
       me.entry = me.hint }
#endif
#endif

  /* Reads. */
  :: d_step { me.serving && me.entry != NOTHING && !isLatest(me.entry) ->
       staleReadAt = s; staleReadTenure = me.tenure }
  :: d_step { staleReadAt == s -> checkAfterLookup() }
  :: d_step { mayFill && me.entry == NOTHING && me.fill == 0 -> me.fill = Sent }
  :: d_step { me.fill == Answered -> filled() }
  :: d_step { me.entry != NOTHING -> me.entry = NOTHING }         /* eviction */
#ifdef KEY_SETS
  :: d_step { mayList && me.listing == 0 -> me.listing = Sent; me.inKeySet = keySetAtFirst }
  :: d_step { me.listing == Answered ->
       me.listing = Complete; me.inKeySet = (me.inKeySet || me.listed); me.listed = false }
  :: d_step { me.serving && me.listing == Complete && !me.inKeySet && stored != 0 ->
       staleReadAt = s; staleReadTenure = me.tenure }             /* a false "not found" */
  :: d_step { me.listing != 0 -> dropKeySet() }                   /* It does not fit. */
#endif

  /* Writes, routed by the current map or by the first one. */
  :: d_step { writes < WRITES && me.mayWrite && leaseHolds && me.mark == 0 ->
       sendWrite(me.tenure) }
  :: d_step { writes < WRITES && me.mayWrite && leaseHolds && me.mark == 0 && mapIsCurrent(1) ->
       sendWrite(1) }
  :: d_step { me.mark != 0 && !write[me.mark].resent ->           /* C6: the same version */
       write[me.mark].resent = true; write[me.mark].travelling++ }
  :: d_step { me.mark != 0 && write[me.mark].reply != 0 -> settleWrite(me.mark) }
#ifdef BUG_TIMEOUT_CLEARS_MARK
  :: d_step { me.mark != 0 -> me.mark = 0 }
#endif
  od
}

/* ================================ Readers of a marked key (C5) ================================ */

#ifdef OVERLAPS
#ifdef BUG_MARK_SHARES_EARLIER_QUESTION
#define mayJoin true
#else
#define mayJoin (question == 0)                                   /* It is yet to be sent. */
#endif

#ifdef BUG_SEEN_WRITE_NEEDS_NO_LEASE
#define mayServeSeen true
#else
#define mayServeSeen leaseHolds                                   /* C1 */
#endif

/*
 * It watches one mark of the first owner. Readers share a question to storage. Once that has shown
 * the write, later readers get it without asking. When the mark ends, they are served from `entry`.
 */
active proctype MarkedKey() {
  byte s;
  byte marked, value;
  mtype question;
  bool waiting, seen;
  byte overwritten;           /* ghost: the values already replaced when a reader arrived */
endAtNoMark:
  atomic { me.mark != 0 -> marked = me.mark };
end:
  do
  :: d_step { me.mark == marked && !seen && mayJoin ->
       waiting = true; overwritten = (appliedWrites | 1) & ~(1 << stored) }
  :: d_step { waiting && question == 0 -> question = Sent }
  :: d_step { question == Sent -> question = Answered; value = stored }
  :: d_step { question == Answered && me.mark == marked ->
       assert(!has(overwritten, value));                          /* promise 2 */
       seen = (value == marked);
       waiting = false; overwritten = 0; question = 0; value = 0 }
  :: d_step { seen && me.mark == marked && mayServeSeen -> assert(stored == marked) }  /* promise 2 */
  od
}
#endif

/* ================================ Deputy server (C2) ================================ */

#ifdef DEPUTY_READS
#ifdef BUG_DEPUTY_JOINS_EARLIER_READ
#define mayShare true
#else
#define mayShare (quorumRead == 0)                                /* It is yet to be sent. */
#endif

#ifdef BUG_DEPUTY_TRUSTS_COPY
#define isConfirmed true
#else
#define isConfirmed (copy != 0 && write[copy].version == write[value].version)
#endif

/*
 * It holds no lease. Requests that wait together share one question to storage. With a copy at hand,
 * its own or a client's, it asks for the version alone, and for the value only if that differs.
 */
active proctype Deputy() {
  mtype quorumRead;
  byte value;
  byte copy = NOTHING;
  bool waiting;
  byte overwritten;           /* ghost: the values already replaced when a request arrived */
end:
  do
  :: d_step { mayShare -> waiting = true; overwritten = (appliedWrites | 1) & ~(1 << stored) }
  :: d_step { waiting && quorumRead == 0 -> quorumRead = Sent }
  :: d_step { quorumRead == Sent -> quorumRead = Answered; value = stored }
  :: d_step { quorumRead == Answered ->
       if
       :: copy == NOTHING -> copy = value
       :: copy != NOTHING && value == 0 -> copy = 0               /* "not found" needs no value */
       :: copy != NOTHING && value != 0 && !isConfirmed -> copy = NOTHING
       :: else
       fi;
       if
       :: copy != NOTHING ->
            assert(!has(overwritten, copy));                      /* promise 2 */
            waiting = false; overwritten = 0
       :: else
       fi;
       quorumRead = 0; value = 0 }
  :: d_step { quorumRead == 0 && copy != NOTHING -> copy = NOTHING }  /* eviction */
  od
}
#endif
