# A copy of a replica's folder crashed every start

A model that reviewed storage read this in the code. A node took each subfolder of `state/` for a replica, and failed to parse `group-1.bak` as a number.
It now warns and ignores any name that no group can have. `StorageStoriesTest.aStrayFolderIsIgnored` shows it.
