# Health calls a group's data lost while it is whole

An independent test started storage nodes on an older release, which refused their files. The controller's `/health` said that the group "has no data left", and pointed to "Lost disks", whose later steps give data up.

**Cause.** Placement knows only that no member reports a replica with data. A node that has been silent for `gone-after` counts as one without, whatever its disk holds.

**Fix.** The message now says that the group runs on none of its nodes, and that its data may be whole. It sends the operator to their logs first, and to "Lost disks" only if the disks are gone for good.

Test: `LostDisksStoriesTest.aGroupWhoseNodesOnlyDoNotRunIsNotCalledLost`. It stops the nodes, reads the message, starts them, and reads every key. It does not run an older release.
