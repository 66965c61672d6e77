# One silent storage group stopped the writes of all

## How it showed

A reviewing model killed two of six storage nodes and restarted the leading controller. Writes to the healthy groups still failed 76 s later.

## Cause

A new leader acted only once every group had named its highest token. A lease that storage renewed needed every group too.

## Fix

Leaders are vouched for group by group (I7), and a server suspends only what storage has not confirmed (L12). [vouching-group-by-group.md](../vouching-group-by-group.md) has the options and the mistakes.
Here a suspension must also clear the table by slice that hits consult first.

## Tests

`SilentGroupTest`, `DiskDisastersTest.aRestoreWhileAGroupIsSilentKeepsThePromises` with its planted bug, and `witness.pml` with `GROUPS`. In the real case no leader gives up any more.

## Cost

The controllers' log has a new command, and their snapshot a new form, both written only while a group is in doubt. The last release cannot read either.
