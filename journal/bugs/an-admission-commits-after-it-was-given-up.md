# An admission committed after it was given up

Found by an independent test on real processes, 2 times in 27 by chance.

**How it showed.** A synchronous standby was named that did not answer, and the setting was undone five seconds later. The cluster refused every request until `accept-loss`, though nothing was lost.

**Cause.** The setting is part of an instance's id, so the leader tried to admit the new instance. That commit waited for the standby, and the leader gave up on it.
Undoing the setting let it finish, and brought the former id back. The leader knew that id, and opened the gates. The servers then reported an admission that the controllers had never recorded, which is how a second history looks (H10).

**Fix.** The controllers forget the admitted id, in their log, before they try an admission. Whatever answers next gets an admission of its own, which queues behind the late one.

| Option | Verdict |
|---|---|
| Admit again if the database shows a later admission | It may not be visible yet |
| Remember the attempt in the leader's memory | The next leader would open the gates |

**Cost.** One more commit of the controllers after each restart of the database.

**Tests.** `HistoryTest.anAdmissionThatCommitsAfterItWasGivenUpIsNoLoss`, with and without a change of leader.
