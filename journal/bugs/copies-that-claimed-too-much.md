# Copies that claimed too much

An independent review found these by reading, before repeaters and the board were released. No run had shown them.

## A repeater's absence tore a snapshot

A repeater held a leased answer to be true from the owner's age until now. But the age is of the owner's lookup, and the grant comes later and checks only the version.
A key that was set and deleted in between was absent at both, so a snapshot could show it absent beside a value from the time when it existed.

A leased absence now counts its age from its arrival (R9), as in the Java client. The readers who asked first lose the owner's age too, which keeps the rule to one line.
We looked for the same elsewhere. Pages are not repeated, a fronted key has a new version at each fill, and the board passes on no ages (U3).

`snapshots.pml` shows the torn read with `BUG_LEASED_ABSENCE_KEEPS_AGE`. `RepeatersTest.aLeasedAbsenceIsNoOlderThanItsLease` checks the age in the code, and `RepeaterBugsTest` that it fails without the fix. No test holds a real owner between its lookup and its grant.

## A board on a network file system could give stale reads

Two hosts that mount one NFS volume can see the same device and inode, but not each other's writes at once. A reader could then miss a recall.
The gateway now makes a board only on a listed local file system. A list of network ones would let each unknown one through. Memory alone would have refused an `emptyDir` on a disk, which is safe.

`BoardFileTest` checks the refusal by the file system's name. We did not run it on NFS.

## Copies outlived a change of user

After `AUTH` as another user, Node's copies still answered with the first user's keys. The gateway now ends all subleases at such a change, and again when that connection closes, since the client comes back as its first user (`RevocationTest`).
The review proposed doing so only if the connection had had a sublease. That misses copies from an earlier connection of the same client.

That left a pool that connects again as another user, as a credential provider can make it. The gateway cannot tell that the new connection belongs to the same pool, so the client must. Each leased reply now names its user.

| Option | Verdict |
|---|---|
| Keep no copies if there is a provider | **Chosen for Python**, where copies also count only while the pool's settings name the reply's user. It cannot work in Node: node-redis turns every login into a provider |
| Ask the provider at each read | It may call a vault, or be asynchronous |
| Drop the copies whenever a connection opens or closes | A pool of node-redis opens and closes some at every burst, and each drop would cause the next burst |
| Drop them when a reply names another user | Not enough by itself: they answer for up to a second before the next reply, and a denial names nobody |
| That, and count them only while the socket of the latest reply is open | **Chosen for Node.** Until then that socket could have answered the read as the same user. A closed socket costs one read from the gateway |

We first added the user to the reply of `RF.READ.LEASED`, which broke the libraries of earlier builds. The commands now end in `.SUBLET`. An earlier library or gateway meets an unknown command, and so reads without copies, as with 0.4.1.

The price is that a Python pool whose provider only rotates a secret has no copies. Setting `password` in the pool's `connection_kwargs` keeps them.
`test_copies.py` and `copies.test.ts` check both rules. The model of the board has no users, and its argument about freshness is unchanged.

An independent test found no defect. It tried 18 set-ups with TLS and 12 without, on real gateways: both Python clients and Node, URLs, pools, RESP2 and RESP3. Each answered over 30,000 hot reads in a row with at most 13 messages, also after a gateway's restart. Those that could take a new secret did so after a rotation too, once a read or two had failed on connections with the ended one. After a switch of user, the first read was denied.
Against gateways of 0.4.1 and of the build before the new names, every read was right, and went to the gateway. Five minutes of the soak gave 10 million reads, none stale or torn.
