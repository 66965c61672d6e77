/*
 * A former primary that runs on: rules H6 and H11 of docs/internals/postgres-history.md.
 *
 * Host 0 is the primary, and host 1 its standby, which is promoted at any moment. With ONE_NAME the
 * store's only name then moves to it for new logins, while open connections stay. Otherwise an
 * operator adopts it, perhaps while host 0 is out of reach, and it later goes down for a while.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define WRITES 3

byte named;                   /* where a new login leads */
bool promoted;
byte admitted;                /* the host that the leader lets the cache servers use */
byte life;                    /* the cluster's */
byte lifeOf[2];               /* of each host's tables */
bool noted[2];                /* it has a note of adoption */
byte committed, recorded;     /* writes, in order */
byte lastBeforeMove = WRITES; /* the last write that began before the name moved */
byte hostOf[WRITES + 1];

#ifdef BUG_NOTES_NEVER_END
#define isAdopted(h) noted[h]
#else
#define isAdopted(h) (noted[h] && lifeOf[h] >= life)
#endif

active proctype Operator() {
  noted[0] = true;
  promoted = true;
#ifdef ONE_NAME
  d_step { named = 1; lastBeforeMove = committed }
#else
  noted[1] = true;
  if
  :: noted[0] = false         /* the adoption reaches the former primary */
  :: skip
  fi
#endif
}

active proctype CacheServer() {
end:
  do
  :: d_step { committed < WRITES -> committed++; hostOf[committed] = admitted }
  od
}

inline admit(h) {
  d_step { admitted = h; life++; lifeOf[h] = life; recorded = committed }
}

active proctype Leader() {
  byte level, met, w;
end:
  do
#ifdef ONE_NAME
  :: recorded < committed ->
#ifdef BUG_LOGIN_BEFORE_THE_REPORT
     met = named; level = committed;
#else
     level = committed; met = named;
#endif
#ifdef BUG_OPEN_CONNECTION_ASKED
     met = admitted;
#endif
     if
     :: met == admitted ->
        d_step {
          for (w : recorded + 1 .. level) { assert(hostOf[w] == named || w <= lastBeforeMove) };
          recorded = level
        }
     :: else -> admit(met)    /* and the writes that wait end as unknown */
     :: skip                  /* the login fails */
     fi
#else
  :: admitted == 0 && promoted && isAdopted(1) -> admit(1)
  :: admitted == 1 ->         /* it is down, and the leader meets the other */
     assert(!isAdopted(0))
#endif
  od
}
