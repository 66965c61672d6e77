/*
 * Rules G15 and G18 in docs/internals/protocol.md: what a recovery may do only on an operator's
 * word, and what it may not do even then.
 *
 * There are two tablets. Group OLD has both. After a rollback, group NEW has a later copy of tablet
 * 1, from the history that OLD has left. Group HEIR has other keys, and takes what nobody has. The
 * nodes of OLD and NEW come and go, and the controllers may be lost at any moment.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define OLD 0
#define NEW 1
#define HEIR 2

byte has[3];                  /* a bit for each tablet */
bool up[3];
bool rebuilding, done;
bool stopped;                 /* a dispute has begun, and no operator has chosen since */
bool remembered;              /* the nodes' files say so */
bool word;                    /* the operator's command runs, and no node has come or gone since it asked */

#define heard(g) (up[g] -> has[g] : 0)
#define unowned (3 & ~(heard(OLD) | heard(NEW) | has[HEIR]))
#define twoCopies ((heard(OLD) & heard(NEW)) != 0)
#define displaced ((heard(OLD) | heard(NEW)) & has[HEIR])

#ifdef BUG_NODES_FORGET_THE_DISPUTE
#define disputed false
#else
#define disputed remembered
#endif

#ifdef BUG_WORD_DROPS_A_COPY
#define refused false
#else
#define refused (twoCopies || displaced)
#endif

#define inDoubt (disputed || unowned || twoCopies || displaced)

#ifdef BUG_EMPTY_TABLET_OUTLASTS_THE_WORD
#define lapsed false
#else
#define lapsed (has[HEIR] & ~(word -> givenUp : 0))
#endif

byte givenUp, ordered;        /* tablets that the word names, and those of an order on its way */

active proctype cluster() {
  has[OLD] = 3; has[NEW] = 2;
end:
  do
  :: d_step { !done -> up[OLD] = !up[OLD]; word = false }
  :: d_step { !done -> up[NEW] = !up[NEW]; word = false }
  :: d_step { !done && !rebuilding && up[OLD] && up[NEW] -> stopped = true; remembered = true }
  :: d_step { !done -> rebuilding = true; word = false }                        /* the controllers are lost */
  :: d_step { !done -> rebuilding = true; word = false; stopped = false; remembered = false }  /* relabel */
  :: d_step { rebuilding && !lapsed -> word = true; givenUp = unowned | has[HEIR] }
  :: word = false
  :: d_step { rebuilding && ordered -> has[HEIR] = has[HEIR] | ordered; ordered = 0 }
  :: d_step { rebuilding && lapsed -> has[HEIR] = has[HEIR] & ~lapsed }
  :: d_step {
       rebuilding && !lapsed && !refused && (word || !inDoubt) ->
       if
       :: twoCopies -> assert(false)  /* tablet 0 would be of one history, and tablet 1 of the other */
       :: !twoCopies && unowned -> ordered = unowned
       :: else ->
          assert(word || !stopped && !has[HEIR]);
          rebuilding = false; done = true
       fi
     }
  od
}
