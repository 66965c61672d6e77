/*
 * One range on its way from A to B, under controllers that may fall silent towards either at any
 * step: rules M6 and M7 of docs/internals/protocol.md. B's later grants stand for those of any next owner,
 * A included: a grant that comes back to A is an offer to itself. The range is one position, so
 * a position that a leader has staked (I4) is a range with a higher guard.
 *
 * Time appears as the two facts that the drift bound buys. A's promise outlasts the window that
 * began when the leader asked for that very release. The grace outlasts storage's word.
 * B is always within its term, which is the worst case. Expiries are the subject of ownership.pml.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define FIRST 1                /* A's first token */
#define TOKENS 6
#define WRITES 2

mtype = { Held, Released, Resumed, Prompted, Unprompted };

/* ---- Storage ---- */
byte guard = FIRST, stored;
byte writes;

/* ---- Controllers ---- */
byte last = FIRST, token = FIRST;
byte own = FIRST;              /* the range is A's while it has this token, and then B's */
bool fenced = true, showsA = true;
bool asked, heard, failedOver;
bool windowOpen, trusted;

/* ---- A ---- */
mtype stage = Held;
mtype release;                 /* on its way to the leader */
bool inTerm = true, word;
bool promiseCoversWindow, promiseOver;
byte fallback = FIRST;         /* the token that it would fall back under */
byte abandoned;                /* the token of a write that may still land */
bool mapNamesB;
byte cachedA;

/* ---- B ---- */
byte held;
bool guardIn, recorded;
byte offered;                  /* the token that it has given up */
byte back;                     /* the token that A has turned down */
bool wordB;                    /* it serves under that, whatever a next owner does */
bool heldFromA, offeredFromA;  /* the map named A when that token was issued */
bool wary;                     /* it has offered one, and has had no unfenced grant since */
byte forsaken;                 /* the token that it has released unprompted */
byte cachedB, cachedBack;

#define servesA (stage == Held || stage == Resumed && (word || inTerm))
#define servesB (guardIn && recorded)

#ifdef BUG_WINDOW_NEVER_CLOSES
#define isPrompt trusted
#else
#define isPrompt (trusted && windowOpen)
#endif

#ifdef BUG_REPEAT_PASSES_FOR_PROMPTED
#define repeated Prompted
#else
#define repeated Unprompted
#endif

#ifdef BUG_ABANDONED_WRITE_FORGOTTEN
#define isSettled true
#else
#define isSettled (abandoned < fallback)
#endif

#ifdef BUG_PROMISE_IGNORED
#define mayFallBack (!inTerm && isSettled)
#else
#define mayFallBack (!inTerm && isSettled && promiseOver)
#endif

#ifdef BUG_OLD_MAP_TURNS_OFFER_DOWN
#define isRecorded true
#else
#define isRecorded mapNamesB
#endif

#ifdef BUG_TAKEN_OFFER_TURNED_DOWN
#define isUntaken (offered > 0)
#else
#define isUntaken (offered > fallback)
#endif

#ifdef BUG_OFFERED_GUARD_USED
#define mustForsake false
#else
#define mustForsake (wary && (fenced || token <= offered))
#endif

#ifdef BUG_NAMED_BY_THE_MAP_SUFFICES
#define mayTakeLater true
#else
#define mayTakeLater (back > 0)
#endif

inline write(cached) { writes++; stored = writes; cached = stored }

inline offer(t, fromA) { offered = t; offeredFromA = fromA; wary = true }

inline grantAnew() { last++; token = last; fenced = false }

active proctype Controllers() {
end:
  do
  :: d_step { token == own && !asked -> asked = true; windowOpen = true }
  :: d_step { windowOpen -> windowOpen = false }
  :: d_step { release != 0 && token == own ->
       heard = true; trusted = (release == Prompted); release = 0 }
  :: d_step { token == own && heard -> grantAnew() }                        /* L6 */
  :: d_step { !fenced && guard < token -> guard = token }                      /* L7 */
  :: d_step { !fenced && guard == token &&                                     /* L10 */
       (isPrompt || (!word || fallback == token) && !wordB) -> fenced = true; showsA = false }
  :: d_step { forsaken == token && last < TOKENS ->
       trusted = (trusted && !fenced); grantAnew() }
  :: d_step { token > own && last < TOKENS -> last++; token = last }         /* a fresh token */
  :: d_step { !failedOver ->
       failedOver = true; asked = false; heard = false; windowOpen = false; trusted = false;
       release = 0; promiseCoversWindow = false }
  od
}

active proctype OldOwner() {
end:
  do
  :: d_step { stage == Held && token == FIRST ->          /* A fresh token, which is not in yet. */
       last++; token = last; own = last; fallback = last }
  :: d_step { stage == Held && guard < own -> guard = own }
  :: d_step { stage == Held && asked ->
       stage = Released; release = Prompted; promiseCoversWindow = true }
  :: d_step { stage == Held && fallback > own -> stage = Released; release = Unprompted }
  :: d_step { stage == Released && failedOver && release == 0 && !heard && token == own -> release = repeated }
  :: d_step { stage != Held && !(promiseCoversWindow && windowOpen) -> promiseOver = true }
  :: d_step { inTerm -> inTerm = false }
  :: d_step { !inTerm && !mapNamesB -> inTerm = true;
#ifndef BUG_FALLBACK_OUTLASTS_RENEWAL
       stage = (stage == Resumed -> Released : stage)
#endif
     }
  :: d_step { token > own && fenced && !mapNamesB ->
       mapNamesB = true; stage = Released;
       cachedA = 0; inTerm = false; word = false; promiseOver = true; release = 0 }
  :: d_step { stage != Resumed && offered > fallback && !mapNamesB && offeredFromA ->  /* M7 */
       fallback = offered }
  :: d_step { isRecorded && isUntaken && offeredFromA && back == 0 -> back = offered }
  :: d_step { stage == Released && mayFallBack && guard <= fallback && !mapNamesB ->  /* M6 */
#ifdef BUG_FRESH_TOKEN_NOT_INSTALLED
       guard = (fallback == own -> guard : fallback);
#else
       guard = fallback;
#endif
       stage = Resumed; word = true; cachedA = stored }
  :: d_step { stage == Resumed && guard == fallback -> word = true }
  :: d_step { word -> word = false }
  :: d_step { stage == Resumed && guard != fallback -> stage = Released; cachedA = 0 }
  :: d_step { servesA && writes < WRITES && guard == (stage == Held -> own : fallback) ->
       write(cachedA) }
  :: d_step { servesA && abandoned == 0 ->                        /* It ends with a write out. */
       abandoned = (stage == Held -> (guard < own -> FIRST : own) : fallback);
       release = (stage == Held -> Unprompted : release); stage = Released; cachedA = 0 }
  :: d_step { abandoned == guard && writes < WRITES -> writes++; stored = writes }
  :: d_step { abandoned > 0 -> abandoned = 0 }                    /* A resend is answered. */
  :: d_step { servesA -> assert(cachedA == stored) }
  od
}

active proctype Target() {
end:
  do
  :: d_step { token > own && token > held ->                    /* It hears of a grant. */
       held = token; heldFromA = showsA; guardIn = false; cachedB = 0; recorded = fenced;
       if
       :: mustForsake -> forsaken = held
       :: else -> wary = false
       fi }
  :: d_step { held == token && fenced && held != forsaken -> recorded = true }
  :: d_step { held > own && held >= guard && !guardIn && held != forsaken ->
       guard = held; guardIn = true; cachedB = stored }
  :: d_step { held > own && !recorded && held != forsaken ->                  /* M7 */
       guardIn = false; cachedB = 0; forsaken = held; offer(held, heldFromA) }
  :: d_step { mayTakeLater && offered > back && !offeredFromA && !wordB ->
       back = offered }            /* A token from when the map named B: its own, or an offer. */
  :: d_step { back > 0 && guard <= back && !wordB ->
       assert(fallback != back); guard = back; wordB = true; cachedBack = stored }
  :: d_step { wordB -> wordB = false; cachedBack = 0 }
  :: d_step { wordB && writes < WRITES && guard == back -> write(cachedBack) }
  :: d_step { wordB -> assert(cachedBack == stored && !servesA && !servesB) }
  :: d_step { servesB && writes < WRITES && guard == held -> write(cachedB) }
  :: d_step { servesB -> assert(cachedB == stored && !servesA) }
  od
}
