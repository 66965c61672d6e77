# A comment in the list of users granted its words as prefixes

Found by a model that tried the product as a user's report, and by a review of the release.

`sales/ # no longer hr/` granted `hr/`, and of two lines for one name the last won in silence. [hand-written-security-files.md](../hand-written-security-files.md) has the strict reading that replaces this, and why a file with a mistake still withdraws what it withdraws.

Three more ways to void a revocation turned up:

- A very long word overflowed the stack in a regular expression. The executor took that for the end of its periodic task, and never read the file again. The expressions are now possessive, and a failed reload is logged and tried again.
  The unreleased fix still had the first half of this.
- One byte that is not UTF-8, as in a Latin-1 comment, made the whole file unreadable, so the old list stayed. Such a byte is now a mistake only inside a prefix.
- A comment before the header or after `# end` made the file pass for half copied. A model that tested the first fix found this. A file that has both marks is now whole, and a user's line outside them is a mistake.

A node no longer starts on a file with a mistake, so hand-written files need a look before the upgrade: `user list` names the line.

Test: `FileAccountsTest`.
