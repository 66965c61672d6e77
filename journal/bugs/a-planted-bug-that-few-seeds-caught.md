# A planted bug that few seeds caught

CI found it. With writes' deadlines ignored, none of the simulation's 1,000 seeds showed a late write undoing a later one, so `PlantedBugsTest` failed.

**Cause.** On 0.5.0 only three of those seeds caught it: 281, 681 and 714. The client must give up on a stalled write and still answer the roll call for it. Any change of timing draws the seeds anew, and 0.6.0 has many.
A further search of some minutes found no seed either, so the case may also have become rarer. We did not find out why.

**Fix.** The same mutant now runs a story that makes just that case, `StalledGrant`. The real code holds in it, and the mutant loses the revocation, with each of the three seeds that we tried.
