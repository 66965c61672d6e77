# After a recovery, a node with a replica of a retired group was never healthy

Found by a model that tested the operator's procedures. A node died, one of its groups was retired, the controllers were rebuilt, and the node came back. It answered 503 for good, and its drain never ended.

The list of ended groups is lost with the controllers, and only a replica of a listed group is deleted. Placement now ends a group that it does not know and that has no leader, once its own groups
serve every position and nothing moves. That is the condition under which it deletes any replica (G13), and it never holds while the directory is being rebuilt.

`OldPlanStoriesTest.aRebuiltPlanEndsAGroupThatRetiredWhileOneOfItsNodesWasDead` shows it. If such a node is back *before* the recovery, `recover` names the group, and needs `--without-missing`.
