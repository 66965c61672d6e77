# A restore of data left fronted tables stale

Status: fixed. Tests: `RestoresTest` in `common/front`, the model `front-restores`, and `aRestoreBringsAGenerationBack` in the simulation.

An independent test loaded the output of `pg_dump --data-only`, and read revoked grants for good, in three ways. Writing the fix, we found a fourth.

| What the restore did | Now |
|---|---|
| It set the state back to a generation that had ended, whose entries became hits again. | An open state counts only while it is sealed, and `setval` breaks the seal. |
| It set the secret back. The relay unmasked nonsense, dropped that and acknowledged. | The receipt depends on the secret that the relay used. A secret that is not sealed is not used at all. |
| With `--disable-triggers`, it left our own trigger `flush` no longer `ALWAYS`, so replicated writes dropped nothing. | That trigger is checked like the others, and `front resume` mends it. |
| It set the state back to "closed" while leases ran, so commits passed unseen for up to 2 s. | "Closed" is worked out from the catalog's record of the last opening. |

The cause of all four was that we treated sequences as private memory. A restore now costs one closing, and empties the cache of fronted rows.
[The design's entry](../fronting-proofs.md) has the options.
