# A paused cache server kept a fronted table locked

Status: fixed. Test: `aReadHasLetItsTableGoWhenItsRowsAreSent` in `DdlTest`.

An independent test paused a server during the miss of a 10 MB key. An `ALTER TABLE` waited 30 s, and a commit timed out behind it.
PostgreSQL held the read's lock while it tried to send the rows, and no statement timeout ends that.

A read now takes its locks in a block that gives them back before the first row is sent. That costs each miss one subtransaction. Reads through the schemas of 0.4.0 are as before until `front setup` has run.
