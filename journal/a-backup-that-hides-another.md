# A backup that hides another

Written for the tree of 03daedd8. What ships is in [bug-a-restore-that-lacks-keys](bugs/a-restore-that-lacks-keys.md).

Evidence: `RestoreIT` and `LineReaderTest`.

## The problem

A cluster is lost and rebuilt, and the daily backup runs before anyone has restored it. That empty backup became the latest, and `restore` loaded 0 keys and exited with 0.

| Option | Verdict |
|---|---|
| Refuse to back up an empty cluster | It misses one that is half restored, or has a few new keys. `--resume` would then finish the half backup, and report success |
| Compare the size with the last backup's | Any threshold lets some partial cluster through |
| Refuse every other cluster's folder | The schedule would fail after each proper restore |
| Refuse it until a restore from it has finished in this cluster | Chosen. `restore` writes the cluster's id into the folder |

After a restore from a read-only copy, the operator names a new folder. That costs nothing, since another cluster's backup is no base for an incremental one.
A folder may already hold an empty backup, so `restore` also asks for `--number` if the last one is empty and an earlier one is not.

## Other silent losses

- The JDK's gzip reader takes a bad header of a later member for the end of the file, so `import` loaded half and exited with 0. Commons Compress reports it. A file that is cut exactly between two members is valid gzip, and only an export's last line can show that.
- The JDK's MIME decoder would take PostgreSQL's wrapped base64, but it skips every other stray character too. We remove line breaks, and decode strictly.
- `restore` repeats a write of unknown outcome. That is safe now that an owner takes up no write after its deadline. Stopping at the first unknown outcome would make any crash end a restore of hours.
