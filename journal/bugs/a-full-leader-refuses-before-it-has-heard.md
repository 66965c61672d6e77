# A full leader refused writes before it had heard its peers

`BadDiskTest.oneFullDiskRefusesNothingEvenWhileItLeads` failed once in CI. It was a bug in the product, and not in the test.

## Cause

A leader whose disk is full sends writes on if its peers make a majority with room, and otherwise answers that the disks are full. It asks its peers four times a second, and counted one that had not answered as having no room.
That is every peer in a group's first moments, and any peer for a round after its link has been closed. The caller then got a final refusal for a write that two disks had room for.

## Fix

`PeerRoom` counts a peer whose answer is missing as one that may have room. The leader sends writes on meanwhile, and callers try again. Only after eight answers in a row have been late or missing, which takes 2 s, does the peer count as away.
A leader with room had the same mistake when one peer was full and the other unheard, and that is fixed too.

We first meant to say "full" only on a majority's own word. Then a group with one full disk and one dead node would have sent its callers on for ever. Deletes would have been lost in that too, since they are parted from the puts in their entry only at a refusal for a full disk.

## Tests and cost

`PeerRoomTest` holds each state on a simulated clock. We did not make the old failure repeat on real threads.
With one disk full and a node just dead, the refusal comes up to 2 s later.
