# A denied load was told to run again

An independent test ran a first import as an admin with a prefix. It was denied, and the message ended "run this again to go on", which could never help.

`Load` knew a denied write for a lasting error, but such a user's first read of the marks is denied before any write. A denied read now counts too.

It costs nothing. The test is `SecurityIT.aLoadThatIsDeniedIsNotToldToRunAgain`.

The same test saw two messages that are true but thin, and we left them. `restore` on emptied controllers does not name `recover`, as `status` does. A backup or export onto a full disk does not name the path.
