# A command whose output was lost exits with 0

An independent test found that `status --json` exits with 0 when its output cannot be written. A script would go on with an empty file.

**Cause.** `System.out` swallows errors. Only `get` and `get-all` asked it for them.

**Fix.** `Commands.run` asks after every command that would exit with 0, and exits with 4. We chose 4 over 3, since a `put` that cannot print its version has been applied. `get` and `get-all` keep their 3.

**Cost.** A command whose reader leaves early, as `head` does, may now exit with 4.

Test: `CommandsTest.aJobWhoseOutputWasLostIsNotDone`, in the launcher.
