# `sudo rangefence relabel` was undone in silence

An independent test of the operator's tools read this in the code, and two tests then showed it.

**How it showed.** `relabel`, run as root, left a label that only root could read. The node took a label that it could not read for a damaged one, and wrote another with no cluster id. So nothing shut the lost disks out, though the command had said so.

**Cause.** `PrivateFiles` replaces a file by a new one, which belongs to whoever runs the command. `sudo rangefence user add` and a renewal of certificates did the same to their files. `DataFolder` treated every failure to read alike.

**Fix.** Root now leaves a replaced file to its owner. A node that may not read its label stops and says so, and changes nothing. A label with damaged contents is still written anew.

**What failed.** The first fix kept only the owner. Another independent test gave nodes a keyring through its group, and a removed user could then still read. Root now keeps such a group, and its right to read.

**Cost.** A node whose label root has already taken stays down until a `chown`.

**Tests.** `DataFolderTest.aLabelThatRootReplacesIsStillTheNodes` and the two after it. They need root.
