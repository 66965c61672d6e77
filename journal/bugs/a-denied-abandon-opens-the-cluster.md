# A denied `restore --abandon` opens the cluster

Found by an independent test. A user without `admin` was told that the cluster stays closed. It opened at the controller's next restart, with half its keys.

**Cause.** The command writes "opened" to the marks, and asks the controllers last. Only they checked the right. Cache servers let any writer be a loader who took that name.

**Fix.** Cache servers require `admin` of a loader, for reads too. The command reads the marks first, so a denial exits with 3. If it fails later, it says that the cluster may still open. It costs nothing, since the manual always asked for that right.

**Test.** `ClosedClusterTest.aClientThatTakesALoadersNameWithoutTheAdminRightNeitherReadsNorWrites`.
