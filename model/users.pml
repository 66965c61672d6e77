/*
 * A withdrawal shuts out older lists of users: rule A1 of docs/internals/protocol.md. The command
 * runs once. Two cache servers may join, leave and restart at any time, and one of them has the old
 * list. So has a gateway that nobody named, which may be paused for any time. Once the command has
 * succeeded, nothing may serve the removed user.
 *
 * Three controllers each keep the floor on disk. A welcome needs a majority of them, whose messages
 * carry the floor. One read lease of the gateway stands for all copies, and the command's last wait
 * outlasts it. Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define OLD 1
#define NEW 2
#define SERVERS 2

byte kept[3] = OLD;            /* each controller's floor, on disk */
byte list[SERVERS] = { NEW, OLD };
byte floor[SERVERS];
bool listed[SERVERS];          /* the controllers name it */
bool welcomed[SERVERS];        /* it serves keys */
bool leased;                   /* the gateway has a read lease */
bool fresh;                    /* which was granted since the command began its last wait */
bool succeeded;

#define max(a, b) ((a) > (b) -> (a) : (b))

proctype server(byte me) {
  byte absent;
end:
  do
  :: atomic { !listed[me] -> listed[me] = true }
  :: atomic { listed[me] && !welcomed[me] ->
       select(absent : 0 .. 2);
#ifndef BUG_WELCOME_WITHOUT_FLOOR
       floor[me] = max(floor[me], max(kept[(absent + 1) % 3], kept[(absent + 2) % 3]));
#endif
       absent = 0;
       welcomed[me] = true
     }
  :: atomic { listed[me] ->      /* It drains. */
       listed[me] = false;
#ifndef BUG_DRAINED_SERVES
       welcomed[me] = false
#endif
     }
  :: atomic { floor[me] = 0;     /* It restarts, and the old file may be back. */
       list[me] = OLD;
#ifdef BUG_SERVES_BEFORE_WELCOME
       welcomed[me] = true
#else
       welcomed[me] = false
#endif
     }
  :: list[me] = NEW
  :: atomic { welcomed[me] && list[me] == OLD && list[me] >= floor[me] -> assert(!succeeded) }
#ifdef BUG_GATEWAY_JUDGES_ITSELF
  :: atomic { welcomed[me] ->
#else
  :: atomic { welcomed[me] && OLD >= floor[me] ->
#endif
       assert(!succeeded);       /* The gateway's read or write is served. */
       leased = true;
       fresh = true
     }
  od
}

proctype command() {
  byte absent, i;
  bool named[SERVERS];
#ifdef BUG_NAMED_BEFORE_KEPT
  atomic { for (i : 0 .. SERVERS - 1) { named[i] = listed[i] } };
#endif
  select(absent : 0 .. 2);
  kept[(absent + 1) % 3] = NEW;
#ifndef BUG_ONE_CONTROLLER_KEEPS
  kept[(absent + 2) % 3] = NEW;
#endif
#ifndef BUG_NAMED_BEFORE_KEPT
  atomic { for (i : 0 .. SERVERS - 1) { named[i] = listed[i] } };
#endif
  for (i : 0 .. SERVERS - 1) {
    if
    :: named[i] -> floor[i] = NEW
    :: else
    fi
  };
#ifndef BUG_NO_WAIT_FOR_LEASES
  fresh = false;
  leased = fresh;
#endif
  atomic { succeeded = true; assert(!leased) }
}

init {
  atomic { run server(0); run server(1); run command() }
}
