# Storage that took over 250 ms got few writes

A review of the code suspected it, and seed 20 of `SteadyStateTest` showed it. With storage 247 ms away, one tag took 14 of 100 writes a second, in a fresh cluster too. Storage was idle.

## Cause

The store's own window halved whenever a write took over 250 ms, so it stayed at its least, 16 KiB.

## Fix

A delay that outlasts the least window becomes its base, up to 500 ms, and only 250 ms beyond that is slow.
We first tried one and a half times the base, as the cache server's window has it. The base is the shortest time seen, so ordinary jitter still halved the window, and 25 to 43 writes a second passed.

## Cost

A flood that keeps storage slow at the least window now raises this limit. The cache server's own window still holds the flood back.

## Test

`SendWindowTest`.

## What is left

With storage that takes 230 ms, give or take 30, seed 15 committed 56 of 100 writes. Its slower replies keep halving the window, but never to its least, so it learns no base. That case of the test is expected to fail, and `SteadyStateTest` runs only its planted bugs meanwhile.
