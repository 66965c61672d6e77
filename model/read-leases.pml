/*
 * One key, its owner and a client that reads its own copy with no message: rules R1 to R4 and R6 of
 * docs/internals/protocol.md, and the recall in a move (L6). That the owner's value is storage's latest is
 * the result of ownership.pml, and is taken for granted here.
 *
 * Time is counted in ticks, by timers that run down together; the drift margin exists to make real
 * clocks no worse than that. Any number of ticks may pass between two steps, which covers pauses
 * and slow links. The connection keeps order, and loses what is in it when it breaks. A client that
 * runs out of memory can lose a recall and keep the connection.
 *
 * With FOLLOWERS a read may wait for a request that has already left (R8).
 *
 * With PAGES the copy is a page of a listing (R7). Writes of two keys under its prefix can overlap.
 * The page is read on one loop and granted on another, and anything can happen in between.
 * With READY, any loop also answers with that page, at any time at which its offer stands.
 *
 * Each BUG_ name breaks one rule, and `check` requires that the assertion then fails.
 */

#define TERM 2                /* of read leases, in ticks */
#define OWNER_TERM 3
#ifdef PAGES
#define WRITES 2
#define WRITERS 2
#else
#define WRITES 3
#define WRITERS 1
#endif
#define min(a, b) (a < b -> a : b)
#define runDown(timer) timer = (timer > 0 -> timer - 1 : 0)

mtype = { Read, Keepalive, Ack, Farewell, Grant, Plain, Recall, Serving, Releasing, Gone };

chan toOwner = [3] of { mtype, byte };          /* kind, number of the recall */
chan toClient = [3] of { mtype, byte, byte };   /* kind, value or number of the recall, term */

byte stored;                  /* the number of the last write committed */

/* ---- Owner ---- */
mtype phase = Serving;
byte ownLeaseLeft = OWNER_TERM;
byte formerLeaseLeft;         /* of a lease that was given up, which the next owner outwaits */
bool holder;                  /* the client may hold a lease on the key */
byte holderLeft;              /* how long the client's leases can still last */
byte writing;                 /* the writes that have arrived and are not resolved */
bool withheld;                /* R4: a recall of a lapsed lease waits for the next reply */
byte recalls;                 /* the last recall's number */
byte recallLeft;              /* R2: time to wait for its acknowledgement */

/* A page on its way from the prefix's loop to the link's. */
bool found;
byte page;
bool offered;

/* ---- Client ---- */
bool leased;
byte copy;
byte leaseLeft;
bool asking;
byte askedAgo;
bool gap;                     /* it has handled fewer recalls than the next reply will count */
bool following;               /* R8: a read has begun since the request left, and waits for its answer */
byte atLeast;                 /* the last write committed when it began */

active proctype Time() {
end:
  do
  :: d_step {
       runDown(ownLeaseLeft); runDown(holderLeft); runDown(recallLeft); runDown(leaseLeft);
       runDown(formerLeaseLeft);
       askedAgo = (asking -> min(askedAgo + 1, TERM) : 0) }
  od
}

/* ================================ Owner ================================ */

#ifdef BUG_LEASE_OUTLIVES_OWNER
#define termToGive TERM
#else
#define termToGive min(TERM, ownLeaseLeft)                        /* R1 */
#endif

#ifdef BUG_GRANT_DURING_WRITE
#define mayGrant (phase == Serving)
#else
#define mayGrant (phase == Serving && !writing)                   /* R2, L6 */
#endif

#ifdef BUG_OFFER_BESIDE_A_CLAIM
#define mayOffer (phase != Gone)
#else
#define mayOffer (phase != Gone && !writing)                      /* R7 */
#endif

#ifdef BUG_OFFER_OUTLASTS_A_RELEASE
#define offerStands offered
#else
#define offerStands (offered && phase == Serving)                 /* R7, L6 */
#endif

#ifdef BUG_READY_PAGE_OUTLASTS_ITS_OFFER
#define isReady found
#else
#define isReady (found && offerStands)                            /* R7 */
#endif

#define roomToReply (len(toClient) + withheld < 3)

inline sendWithheld() {
  if
  :: withheld -> toClient ! Recall, 0, 0; withheld = false
  :: else
  fi
}

/* Every answer extends the client's leases. A recall ahead of it on the link is seen first (R3). */
inline reply(kind, value) {
#ifndef BUG_REPLY_PASSES_WITHHELD_RECALL
  sendWithheld();                                                 /* R4 */
#endif
  toClient ! kind, value, termToGive;
  sendWithheld();
  holderLeft = TERM
}

#ifdef BUG_LIVE_LEASE_TAKEN_FOR_LAPSED
#define lapsed (holderLeft <= 1)
#else
#define lapsed (holderLeft == 0)
#endif

inline recall() {
#ifndef BUG_NO_RECALL
  if
  :: holder && !lapsed -> recalls++; recallLeft = holderLeft; toClient ! Recall, recalls, 0
  :: holder && lapsed -> withheld = true
  :: else
  fi;
#endif
  holder = false
}

inline dropPage() {
  found = false; page = 0; offered = false
}

#ifdef BUG_ANY_ACK_COUNTS
#define acknowledges(n) true
#else
#define acknowledges(n) (n == recalls)                            /* R3 */
#endif

active proctype Owner() {
  byte n;
end:
  do
  :: d_step { ownLeaseLeft < OWNER_TERM -> ownLeaseLeft = OWNER_TERM }
#ifdef PAGES
  :: d_step { toOwner ? [Read, _] -> toOwner ? _, _;
       found = true; page = stored; offered = mayOffer && ownLeaseLeft > 0 }
  :: d_step { found && roomToReply ->
       holder = holder || offered;
       if
       :: offerStands -> reply(Grant, page)
       :: else -> reply(Plain, page)
       fi;
       dropPage() }
#ifdef READY
  :: d_step { isReady && ownLeaseLeft > 0 -> assert(page == stored) }
#endif
#else
  :: d_step { toOwner ? [Read, _] && roomToReply -> toOwner ? _, _;
       if
       :: mayGrant && ownLeaseLeft > 0 -> holder = true; reply(Grant, stored)   /* R3: one step */
       :: else -> reply(Plain, stored)
       fi }
#endif
  :: d_step { toOwner ? [Keepalive, _] && roomToReply -> toOwner ? _, _; reply(Plain, stored) }
  :: d_step { toOwner ? [Ack, _] -> toOwner ? _, n;
       recallLeft = (acknowledges(n) -> 0 : recallLeft); n = 0 }
  :: d_step { toOwner ? [Farewell, _] -> toOwner ? _, _; holderLeft = 0; recallLeft = 0 }
  :: d_step { withheld && nfull(toClient) -> sendWithheld() }     /* It has too many. */
#ifdef BUG_LAPSED_HOLDER_FORGOTTEN
  :: d_step { holder && holderLeft == 0 -> holder = false }
#else
  :: d_step { holder && holderLeft == 0 -> recall() }             /* It gives a silent client up. */
#endif
#ifdef BUG_EVICTION_FORGETS_HOLDERS
  :: d_step { holder -> holder = false }
#endif

  /* A write: recall, wait, commit (R2). */
  :: d_step { phase == Serving && writing < WRITERS && stored + writing < WRITES && nfull(toClient) ->
#ifndef BUG_OFFER_OUTLASTS_A_RECALL
       offered = false;                                           /* R7 */
#endif
       writing++; recall() }
  :: d_step { writing && recallLeft == 0 && phase != Gone -> stored++; writing-- }

  /* The range leaves, by a move (L6) or with the owner's lease. The server may then get another. */
  :: d_step { phase == Serving && !writing && nfull(toClient) -> phase = Releasing; recall() }
  :: d_step { phase == Releasing && recallLeft == 0 -> phase = Gone }
  :: d_step { phase != Gone && nfull(toClient) ->
       phase = Gone; formerLeaseLeft = ownLeaseLeft; ownLeaseLeft = 0;
#ifndef BUG_ENDED_TENURE_KEEPS_LEASES
       recall();                                                  /* R4 */
#endif
       recallLeft = 0 }
  :: d_step { phase == Gone && formerLeaseLeft == 0 && stored < WRITES -> stored++ }  /* The next owner. */
  od
}

/* ================================ Client ================================ */

/* R1: this also renews a lease that had lapsed. */
inline extend(term) {
#ifdef BUG_TERM_FROM_REPLY
  leaseLeft = term;
#else
  leaseLeft = (term > askedAgo -> term - askedAgo : 0);           /* R1: from the sending */
#endif
  asking = false;
  askedAgo = 0
}

#ifdef BUG_FOLLOWER_TAKES_ANY_GRANT
#define servesFollower leased
#else
#define servesFollower (leased && leaseLeft > 0)                  /* R8 */
#endif

/* Unless it is served, the follower asks as any other read does. */
inline releaseFollower() {
  assert(!following || !servesFollower || copy >= atLeast);
  following = false;
  atLeast = 0
}

inline reconnect() {
  do
  :: nempty(toOwner) -> toOwner ? _, _
  :: nempty(toClient) -> toClient ? _, _, _
  :: empty(toOwner) && empty(toClient) -> break
  od;
  dropPage();
#ifndef BUG_RECONNECT_KEEPS_LEASES
  leased = false;                                                 /* R1 */
#endif
  gap = false;
  asking = false;
  askedAgo = 0
}

#ifdef BUG_RECALLS_UNCOUNTED
#define inOrder true
#else
#define inOrder (!gap)                                            /* R6 */
#endif

active proctype Client() {
  byte n, term;
end:
  do
  :: d_step { leased && leaseLeft > 0 -> assert(copy == stored) } /* promise 2 */
  :: d_step { !asking && nfull(toOwner) -> toOwner ! Read, 0; asking = true }
  :: d_step { !asking && nfull(toOwner) -> toOwner ! Keepalive, 0; asking = true }
#ifdef FOLLOWERS
  :: d_step { asking && !following -> following = true; atLeast = stored }
#endif
  :: d_step { toClient ? [Grant, _, _] && inOrder -> toClient ? _, copy, term;
       extend(term); leased = true; releaseFollower(); term = 0 }
  :: d_step { toClient ? [Plain, _, _] && inOrder -> toClient ? _, _, term;
       extend(term); releaseFollower(); term = 0 }
  :: d_step { toClient ? [Recall, _, _] -> toClient ? _, _, _; gap = true }
  :: d_step { toClient ? [Recall, _, _] && inOrder && nfull(toOwner) -> toClient ? _, n, _;
       leased = false;
       if
       :: n > 0 -> toOwner ! Ack, n
       :: else
       fi;
       n = 0 }
  :: atomic { reconnect() }
  :: atomic { nfull(toOwner) -> toOwner ! Farewell, 0;
#ifndef BUG_FAREWELL_KEEPS_LEASES
       leased = false;                                            /* R2 */
#endif
       break }
  od;
endClosed:
  do
  :: d_step { leased && leaseLeft > 0 -> assert(copy == stored) }
  od
}
