# A new storage node stayed drained under a removed one's name

An independent test drained and removed a storage node, and later added one, as the Helm chart does under the same name. It was ready, and never took data.

The plan knew a drain only by the node's name, and forgot it only after `gone-after` of silence.

A node whose folder has no cluster id at its start now says so, and placement ends a finished drain of that name. Ending it at any restart would have been simpler, but a drained node that restarts before it is removed would take data again.
A drain that is still under way goes on. A new node that dies between learning the id and saying so still needs `undrain`.

Tests: `StorageStoriesTest.aNewNodeUnderTheNameOfOneThatWasDrainedAndStoppedTakesData`, and the case after it.
