# Every local user could read a node's data

An independent test of 0.4.0 found it.

## How it showed

A data folder and all its files took their modes from the umask. With the usual 022, any user of the machine could read every stored value, also in a cluster with TLS and users.
Only the shipped systemd unit was safe, since it makes the folder itself.

## Cause

`DataFolder` never set a mode. RocksDB and JRaft make most of the files, and neither has a setting for that.

## Fix

At each start the node sets its folder, and `state` within it, to mode 700. That closes the folders of existing nodes too.
A folder keeps its mode if it belongs to another user, as a mount point may.

Our first fix took `state` to be always the node's own. An independent test then showed that a node which reaches its data through a group no longer started.

We thought of a umask in the start script. It would miss existing files, and nodes that start in another way.

## Cost

A program that copies a node's folder must now run as the node's user, or as root.

## Test

`DataFolderTest.aNewFolderIsClosedToOtherUsers` and `aFolderThatAnEarlierReleaseLeftOpenIsClosedToOtherUsers`. `anotherUsersFoldersKeepTheirModes` shows the first fix's mistake.
