# A leader with slow links makes way

Evidence: `SlowLinksTest`, with round trips of 300, 600 and 1,300 ms, and a local cluster with `fault delay`.

## The problem

With 600 ms added to one storage leader's messages to its peers, it kept the lead. Its heartbeats were late but evenly spaced, so no follower
suspected it, and it steps down only after 2 s without an answer. Every commit and every confirmed read then took 600 ms, though
the other two replicas could have served in one.

## Who is at fault

A leader cannot tell its own slow links from a slow network. If all links are slow, a change of leader only adds an election. So
it asks its followers whether they are near a majority without it. Each knows from the gossip that it already sends four times a second:
a peer is near after eight answers in a row within 250 ms, and far after eight that were not.

| Option | Why, or why not |
|---|---|
| Hand over without asking, and back off | Elections on every overloaded machine |
| Followers stop heeding a slow leader | One follower with one slow link would fall behind for nothing |
| A flag in the gossip | An older peer cannot read a longer report, and gossip times out at 1 s, while a leader lasts up to 2 s |
| **A question of its own, sent only by a leader that is far from a majority** | Chosen. It has its own protocol, which an older peer turns away without harm to the Raft link |

## How it leaves

JRaft's transfer must end within one election timeout, and needs a round trip and a half. So the leader falls silent, as it does when its disk stalls,
refuses new commands for certain, and does not stand for 6 s. The followers elect after 0.7 s of silence.

Placement goes on trying to even out the leaders. The new leader refuses a transfer to a peer that is far while another is near, which costs its writers nothing.
We did not mark the slow replica unhealthy: that would also stop tablet moves and rolling restarts.
