# A consent to lose keys outlived its command

A model that read `recover --without-missing` suspected it, and the simulation showed it.

## How it showed

The operator agrees to give up a group's keys, but placement cannot act, since its questions to the other groups go unanswered. The command is interrupted, or runs out of time.
The operator then finds the disks after all, and starts the first of them. When placement's questions got through, it gave the keys up, and what was left of the group was deleted.

## Cause

`Reconciler` kept the word until the set of groups with a leader changed. One returning node of three makes no leader.

## Fix

The word lapses after 3 s. The command repeats it four times a second for as long as it runs and sees the same loss, so no message changed.

An order that was sent while the word held could still be carried out later. In the simulation the disks were back by then, and 105 of 200 keys were given up.
The same happened if the order was carried out in time and the controllers then died: the empty tablet passed for the later copy.

A fence at the group would only have narrowed the first case. Instead, an empty tablet is not final until the directory names it. Placement orders it given back whenever no word covers it, or another group turns out to have its positions.
The group obeys only if the tablet has never had a guard, so nothing can have been written to it. That order is new, and a node of 0.4.0 does not know it.

A recovery that ends within 3 s of the command's last word still gives the keys up.

## Tests

In `LostDisksStoriesTest`: `aWordThatCouldNotBeCarriedOutLapsesWithItsCommand` and the two cases after it. `consent.pml` has the late order.
