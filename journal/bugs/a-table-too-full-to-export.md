# A key set's table was too full to export

## How it showed

A reviewing model found it by reading. It has not been seen to happen.

## Cause

`KeySet` put a hash into its table first, and grew the table afterwards. An export in between copied a table that `KnownHashes` refuses, and the exception would have hit the serving loop.

## Fix

The hash goes only into the larger table.

## Tests

`KeySetGrowthTest`.
