/*
 * A load in pieces, by runs that overlap or stop: the loaders' side of rule I9 of docs/internals/protocol.md.
 *
 * Two pieces have one key each. Two runs each load one piece, and then try to open the cluster.
 * An earlier run may have loaded the second piece. With TWO_SOURCES the runs' files may differ.
 * With ONE_LOG storage is a database, which twice goes back to an earlier state, and repeats no
 * version. Otherwise one recovery gives up any keys and receipts, and writes the banners anew.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

typedef Storage {
  byte key[2];                /* its version, or 0 */
  byte receipt[2];            /* its version, or 0 */
  byte seal[2];               /* the epoch that it names, or 0 */
  byte banner                   /* the version of a banner other than the first */
};

Storage stored, earlier;
byte epoch = 1;               /* the first banner's version */
byte version = 1;
byte named, origin[2];        /* the source in the banners, and the one that each key is from */
bool lost, opened;

inline copy(to, from) {
  to.key[0] = from.key[0]; to.receipt[0] = from.receipt[0]; to.seal[0] = from.seal[0];
  to.key[1] = from.key[1]; to.receipt[1] = from.receipt[1]; to.seal[1] = from.seal[1];
  to.banner = from.banner
}

inline giveUp(p) {
  if :: stored.key[p] = 0 :: skip fi;
  if :: stored.receipt[p] = 0; stored.seal[p] = 0 :: skip fi
}

active proctype Loss() {
  atomic { if
    :: named == 0 -> version++; stored.key[1] = version; stored.receipt[1] = version; stored.seal[1] = epoch;
       named = 1; origin[1] = 1
    :: skip
    fi };
#ifdef ONE_LOG
  atomic { copy(earlier, stored) };
end:
  atomic { !opened -> copy(stored, earlier); lost = true };
  atomic { copy(earlier, stored) };
end_again:
  atomic { !opened -> copy(stored, earlier) }
#else
end:
  atomic { !opened -> giveUp(0); giveUp(1); epoch++; version++; stored.banner = version; lost = true }
#endif
}

#ifdef BUG_SEAL_OUTLIVES_ITS_EPOCH
#define sealed(p) (stored.seal[p] != 0)
#else
#define sealed(p) (stored.seal[p] == epoch)
#endif

#ifdef BUG_ONE_SHARE_OPENS
#define whole sealed(p)
#else
#define whole (sealed(0) && sealed(1))
#endif

#ifdef BUG_SEAL_OF_ANY_VERSION
#define sameVersion true
#else
#define sameVersion (stored.key[p] == before)
#endif

#ifdef BUG_SOURCE_KNOWN_BY_FILE_NAMES
#define isOwn true
#else
#define isOwn (named == source)
#endif

#ifdef BUG_OTHER_SEALS_WILL_DO
#define sameSeals true
#else
#define sameSeals (stored.receipt[0] == first[0] && stored.receipt[1] == first[1])
#endif

byte ended;

active [2] proctype Run() {
  byte p, seen, stamp, before, source = 1, tries, first[2];
  if :: p = 0 :: p = 1 fi;
#ifdef TWO_SOURCES
  if :: source = 2 :: skip fi;
#endif
  atomic { if :: named == 0 || isOwn -> named = source :: else -> goto over fi };
  atomic { if :: stored.receipt[p] == 0 -> version++; stored.receipt[p] = version :: else fi };
  atomic { if :: !stored.key[p] -> version++; stored.key[p] = version; origin[p] = source :: else fi;
    before = stored.key[p] };
sealing:
  atomic { seen = epoch; stamp = stored.receipt[p];
    if :: stamp == 0 || sealed(p) -> goto open :: else fi };
  atomic { if
    :: stored.receipt[p] == stamp -> version++; stamp = version;
       stored.receipt[p] = stamp; stored.seal[p] = 0
    :: else -> goto open
    fi };
  atomic { if
    :: !stored.key[p] -> goto over
    :: stored.key[p] && sameVersion
    :: else -> before = stored.key[p]; goto sealing
    fi };
  atomic { if
    :: stored.receipt[p] == stamp -> version++; stored.receipt[p] = version;
       stored.seal[p] = seen
    :: else
    fi };
open:
  tries++;
end_tries:
  tries <= 2;                 /* Two runs could overtake each other for ever. */
  atomic { if :: whole && !opened -> seen = stored.banner :: else -> goto over fi;
    first[0] = stored.receipt[0]; first[1] = stored.receipt[1] };
  atomic { if :: stored.banner == seen -> version++; stored.banner = version :: else fi };
#ifdef BUG_NO_SECOND_LOOK
  stamp = stored.banner;
#else
  atomic { if :: whole -> stamp = stored.banner :: else -> goto over fi;
    if :: sameSeals :: else -> goto open fi };
#endif
  if :: stamp > seen :: else -> goto open fi;
  atomic { if
    :: stored.banner == stamp -> assert(stored.key[0] && stored.key[1] && origin[0] == origin[1]); opened = true
    :: else -> goto open
    fi };
over:
  atomic { ended++; assert(ended < 2 || lost || opened || !(sealed(0) && sealed(1))) }
}
