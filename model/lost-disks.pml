/*
 * One tablet that moves between two groups, of which one then goes on from an older log, while the
 * directory is rebuilt: rules G7 and G15 of docs/internals/protocol.md.
 *
 * Each step is one entry of one group's log. The tablet's content is the number of its last write,
 * or PARTIAL while it is being copied.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define MOVES 3
#define WRITES 2
#define PARTIAL 255

mtype = { None, Serving, Copying, HandedOver, Incoming };

typedef Copy {
  mtype phase;
  byte generation, content;
  bool sealed;
  byte forward                /* the generation at which it was last sent away */
}
Copy at[2];
Copy older;                   /* of group `unlucky` */
byte unlucky, moves, writes;
bool lost;
bool mustKeep;                /* the group that had the tablet lost nothing */

#define owns(g) (at[g].phase == Serving || at[g].phase == Copying)
#define arriving(g) (at[1 - g].phase == Incoming && at[1 - g].generation == at[g].generation)
#define moving(g) (at[g].phase == Copying || at[g].phase == HandedOver && arriving(g))

#ifdef BUG_ACTIVATION_NEEDS_NO_SEAL
#define mayActivate(g) true
#else
#define mayActivate(g) at[g].sealed
#endif

#ifdef BUG_OLD_COPY_STAYS
#define refused false
#else
#define refused (owns(0) && owns(1))
#endif

inline copy(from, to) {
  to.phase = from.phase; to.generation = from.generation;
  to.content = from.content; to.sealed = from.sealed; to.forward = from.forward
}

active [2] proctype Group() {
  byte g = _pid;
end:
  do
  :: d_step { !lost && owns(g) && writes < WRITES -> writes++; at[g].content = writes }
  :: d_step { !lost && at[g].phase == Serving && moves < MOVES ->
       moves++; at[g].phase = Copying; at[g].generation++ }
  :: d_step { !lost && at[g].phase == Copying && !owns(1 - g) && !arriving(g) ->
       at[1 - g].phase = Incoming; at[1 - g].generation = at[g].generation;
       at[1 - g].content = PARTIAL; at[1 - g].sealed = false }
  :: d_step { !lost && at[g].phase == Copying && arriving(g) ->
       at[1 - g].content = at[g].content; at[1 - g].sealed = true; at[g].phase = HandedOver;
       at[g].forward = at[g].generation + 1 }
  /* A leader takes these four steps by itself, also after the loss. */
  :: d_step { at[g].phase == Copying -> at[g].phase = Serving; at[g].generation++ }
  :: d_step { at[g].phase == HandedOver && arriving(g) && !at[1 - g].sealed ->
       at[1 - g].content = at[g].content; at[1 - g].sealed = true }
  :: d_step { at[g].phase == HandedOver && arriving(g) && mayActivate(1 - g) ->
       assert(at[1 - g].content != PARTIAL);
       at[1 - g].phase = Serving; at[1 - g].generation++ }
  :: d_step { at[g].phase == HandedOver &&
         (at[1 - g].phase != None && at[1 - g].generation > at[g].generation ||
          at[1 - g].forward > at[g].generation) -> at[g].phase = None }
  od
}

active proctype Disaster() {
  d_step { at[0].phase = Serving; at[0].generation = 1 };
  select (unlucky : 0 .. 1);
  d_step { copy(at[unlucky], older) };
  d_step { lost = true; mustKeep = owns(1 - unlucky); copy(older, at[unlucky]) };

  /* Placement, and an operator who agrees to whatever is asked. */
end:
  d_step {
    !moving(0) && !moving(1) && !refused ->
#ifndef BUG_GAP_STAYS
    if
    :: !owns(0) && !owns(1) -> at[(at[1].phase == HandedOver -> 1 : 0)].phase = Serving
    :: else
    fi;
#endif
    assert(owns(0) != owns(1));                                     /* exactly one owner */
    assert(!mustKeep || at[(owns(0) -> 0 : 1)].content == writes)   /* only lost writes are lost */
  }
}
