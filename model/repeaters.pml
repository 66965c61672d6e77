/*
 * One key, its owner, a repeater and that one's client: rules R9 and R10 of docs/internals/protocol.md.
 * To the owner the repeater is a client, so read-leases.pml covers what else an owner does, such as a move.
 *
 * Time is counted in ticks, by timers that run down together. Any number of ticks may pass between two
 * steps, which covers pauses, slow links and a repeater that has died. Both connections keep order.
 * The client also reads keys that the repeater owns, whose replies extend the one term of its link.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TERM 1                /* of a client's leases, in ticks */
#define REPEATERS_TERM 2
#define WRITES 2
#define min(a, b) (a < b -> a : b)
#define runDown(timer) timer = (timer > 0 -> timer - 1 : 0)
#define lessSpent(term, spent) (term > spent -> term - spent : 0)

mtype = { Read, Other, Ack, Farewell, Grant, Plain, Recall, Nobody, Early, Late };

chan toOwner = [2] of { mtype, byte };          /* kind, number of the recall */
chan fromOwner = [2] of { mtype, byte };        /* kind, value or number of the recall */
chan fromClient = [2] of { mtype, byte };
chan toClient = [2] of { mtype, byte };

byte stored;                  /* the number of the last write committed */

/* What a server knows of one holder: the owner of the repeater, and the repeater of the client. */
typedef Holder {
  bool listed;
  byte left;                  /* how long its leases can still last */
  bool withheld;              /* R4: a recall of a lapsed lease waits for the next reply */
  byte recalls;
  byte recallLeft             /* R2: time to wait for its acknowledgement */
}
Holder ofRepeater, ofClient;

/* What a holder has. */
typedef Copy {
  bool leased;
  byte value;
  byte left;
  bool asking;
  byte askedAgo
}
Copy repeater, client;

bool writing;
byte owed;                    /* the owner's recall that the repeater has yet to acknowledge */
bool leaving;                 /* the repeater has closed its link, but for the farewell */
mtype reader = Nobody;        /* the client's read: it came before the question left, or after */
byte atLeast;                 /* the last write committed when that read began */

active proctype Time() {
end:
  do
  :: d_step {
       runDown(ofRepeater.left); runDown(ofRepeater.recallLeft); runDown(repeater.left);
       runDown(ofClient.left); runDown(ofClient.recallLeft); runDown(client.left);
       repeater.askedAgo = (repeater.asking -> min(repeater.askedAgo + 1, REPEATERS_TERM) : 0);
       client.askedAgo = (client.asking -> min(client.askedAgo + 1, TERM) : 0) }
  od
}

#define fitsReply(holder, link) (len(link) + holder.withheld < 2)

inline reply(holder, link, term, what, carried) {
  if
  :: holder.withheld -> link ! Recall, 0; holder.withheld = false
  :: else
  fi;
  link ! what, carried;
  holder.left = term
}

inline recall(holder, link) {
  if
  :: holder.listed && holder.left > 0 ->
       holder.recalls = holder.recalls % 3 + 1; holder.recallLeft = holder.left;
       link ! Recall, holder.recalls
  :: holder.listed && holder.left == 0 -> holder.withheld = true
  :: else
  fi;
  holder.listed = false
}

inline extend(copy, term) {
  copy.left = lessSpent(term, copy.askedAgo);                     /* R1: from the sending */
  copy.asking = false;
  copy.askedAgo = 0
}

/* ================================ Owner ================================ */

#ifdef BUG_OWNER_WAITS_A_CLIENTS_TERM
#define TERM_AWAITED TERM
#else
#define TERM_AWAITED REPEATERS_TERM                               /* R10 */
#endif

active proctype Owner() {
  byte n;
end:
  do
  :: d_step { toOwner ? [Read, _] && fitsReply(ofRepeater, fromOwner) -> toOwner ? _, _;
       ofRepeater.listed = ofRepeater.listed || !writing;
       reply(ofRepeater, fromOwner, TERM_AWAITED, (writing -> Plain : Grant), stored) }
  :: d_step { toOwner ? [Ack, _] -> toOwner ? _, n;
       ofRepeater.recallLeft = (n == ofRepeater.recalls -> 0 : ofRepeater.recallLeft); n = 0 }
  :: d_step { toOwner ? [Farewell, _] -> toOwner ? _, _; ofRepeater.left = 0; ofRepeater.recallLeft = 0 }
  :: d_step { !writing && stored < WRITES && nfull(fromOwner) ->
       writing = true; recall(ofRepeater, fromOwner) }
  :: d_step { writing && ofRepeater.recallLeft == 0 -> stored++; writing = false }
  od
}

/* ================================ Repeater ================================ */

#define isLeased (repeater.leased && repeater.left > 0)           /* R9 */
#define outlasts (repeater.left >= TERM)                          /* R10 */

#ifdef BUG_SUBLEASE_OF_ANY_COPY
#define maySublet true
#else
#define maySublet (repeater.leased && outlasts)                   /* R10 */
#endif

#ifdef BUG_LATE_READER_TAKES_ANY_ANSWER
#define servesLate true
#else
#define servesLate isLeased                                       /* R9 */
#endif

#ifdef BUG_LAPSED_COPY_IS_A_HIT
#define isHit repeater.leased
#else
#define isHit isLeased
#endif

#ifdef BUG_ACKNOWLEDGES_AT_ONCE
#define mayAcknowledge true
#else
#define mayAcknowledge (ofClient.recallLeft == 0)                 /* R10 */
#endif

#ifdef BUG_FAREWELL_AT_ONCE
#define mayLeave true
#else
#define mayLeave (ofClient.recallLeft == 0)                       /* R10 */
#endif

/* A reply may have to bring a recall along. */
#define roomForClient (len(toClient) == 0)

inline endLease() {
  repeater.leased = false;
#ifndef BUG_RECALL_NOT_PASSED_ON
  recall(ofClient, toClient)                                      /* R10 */
#endif
}

inline replyToClient(kind) {
#ifndef BUG_EXTENSION_UNCHECKED
  if
  :: !outlasts && kind != Grant -> recall(ofClient, toClient)     /* R10, R4 */
  :: else
  fi;
#endif
  reply(ofClient, toClient, TERM, kind, repeater.value)
}

inline answerReader() {
  reader = Nobody;
  if
  :: maySublet -> ofClient.listed = true; replyToClient(Grant)
  :: else -> replyToClient(Plain)
  fi
}

active proctype Repeater() {
  byte n;
  mtype kind;
end:
  do
  :: d_step { fromClient ? [Read, _] && roomForClient -> fromClient ? _, _;
       if
       :: isHit -> answerReader()
       :: else -> reader = Late
       fi }
  :: d_step { fromClient ? [Other, _] && roomForClient -> fromClient ? _, _; replyToClient(Other) }
  :: d_step { fromClient ? [Ack, _] -> fromClient ? _, n;
       ofClient.recallLeft = (n == ofClient.recalls -> 0 : ofClient.recallLeft); n = 0 }

  /* A question, for a reader or to renew the lease. */
  :: d_step { !repeater.asking && !leaving && nfull(toOwner) -> toOwner ! Read, 0;
       repeater.asking = true; reader = (reader == Late -> Early : reader) }
  :: d_step { !leaving && (fromOwner ? [Grant, _] || fromOwner ? [Plain, _]) && roomForClient ->
       fromOwner ? kind, n;
       extend(repeater, REPEATERS_TERM);
       if
       :: kind == Plain || n != repeater.value -> endLease()
       :: else
       fi;
       repeater.value = n; repeater.leased = kind == Grant;
       if
       :: reader == Early || (reader == Late && servesLate) -> answerReader()
       :: else
       fi;
       kind = 0; n = 0 }

  :: d_step { !leaving && fromOwner ? [Recall, _] && nfull(toClient) -> fromOwner ? _, n;
       endLease(); owed = (n > 0 -> n : owed); n = 0 }
  :: d_step { owed > 0 && mayAcknowledge && nfull(toOwner) -> toOwner ! Ack, owed; owed = 0 }

  /* It gives the link up, or finds it broken. A waiting reader then goes to storage (C2). */
  :: d_step { !leaving && nfull(toClient) -> leaving = true; endLease() }
  :: atomic { leaving && mayLeave && nfull(toOwner) -> toOwner ! Farewell, 0; break }
  od
}

/* ================================ Client ================================ */

active proctype Client() {
  byte n;
  mtype kind;
end:
  do
  :: d_step { client.leased && client.left > 0 -> assert(client.value == stored) }   /* promise 2 */
  :: d_step { !client.asking && nfull(fromClient) -> fromClient ! Read, 0;
       client.asking = true; atLeast = stored }
  :: d_step { !client.asking && nfull(fromClient) -> fromClient ! Other, 0; client.asking = true }
  :: d_step { toClient ? [Other, _] -> toClient ? _, _; extend(client, TERM) }
  :: d_step { (toClient ? [Grant, _] || toClient ? [Plain, _]) -> toClient ? kind, n;
       assert(n >= atLeast);                                                         /* promise 2 */
       extend(client, TERM);
       if
       :: kind == Grant -> client.value = n; client.leased = true
       :: else
       fi;
       atLeast = 0; kind = 0; n = 0 }
  :: d_step { toClient ? [Recall, _] && nfull(fromClient) -> toClient ? _, n;
       client.leased = false;
       if
       :: n > 0 -> fromClient ! Ack, n
       :: else
       fi;
       n = 0 }
  od
}
