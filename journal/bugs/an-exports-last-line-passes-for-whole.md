# An export's last line passes for the whole

Known since [half a file was taken for the whole](half-a-file-taken-for-whole.md). The last line of a 0.3.0 export has no count of keys, and is just what 0.2.0 wrote for a cluster of one key. We let both through.

**Fix.** An end without a beginning is always refused. The cost is that an export of one key by 0.2.0 needs `--partial`, as the message says.

**Test.** `LineReaderTest.anEarlierReleasesExportIsRefusedWithoutItsStart`.
