# A range that was moving stays out while the controllers are cut off

Found by a model that checked clients' records against the promises. It [has since been fixed](a-deaf-leader-fences-a-moving-range.md).

**How it showed.** Ranges moved without a pause, and the controllers were cut from all cache servers for 40 s, though not from storage. One or two ranges of 16 refused every write until 0.8 s after the repair, on either store.
Reads went on. With the controllers paused instead, no range stayed out.

**Cause.** The old owner's release arrives, and the grant never reaches the target. The leader then installs the target's token itself. So the old owner's guard has fallen (M6), and the target has no token to offer (M7).

**Not tried at first.** The leader could hold back that install while it hears no server, since nobody could serve under it. That changes when every fence goes in, and there was no time to run the fault scenarios on it.

**Test.** `FallbackTest.aMoveWhoseGrantNeverArrivesFallsBackIfTheControllersLiveAndReachStorage` was expected to fail, and passes now. The test before it has the same cut with dead controllers, and passes.
