# Settings are not read as written

Found by a model that tested the operator's tools.

- `pa$$word` in the environment or a file became `pa$word`, and PostgreSQL refused the login. Settings reach picocli as default values, which it expands. Each dollar is now escaped.
  Turning expansion off would have broken the help texts, which name their defaults that way. Test: `CommandsTest.aSettingIsReadAsWritten`.
- `data =  # comment` started a node on a folder named `# comment`. The pattern for a setting ate the space that the pattern for a comment needs. Test: `ConfigFileTest.aCommentIsNeverTheValue`.
