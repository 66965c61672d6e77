# Messages that left the operator guessing

An independent test of the operator's tools found them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the sole controller was emptied, `restore` said only that no controller leads | That controller founds no group beside used storage, so it answers as any controller without a leader does | Every command's message now names `recover`, for data that is lost | `AdminAccessTest` |
| A backup or an export onto a full disk said only "No space left on device" | The JDK names no file when a write fails | Both commands put their place before such a message | `WholeJobIT` |
| `import --overwrite` of a missing file exited with 4, and said that some lines may be in | It takes what is no regular file for a pipe, and any failure to read one for a doubt | A failure to read before the first write is reported as it is | `WholeJobIT` |

The controller could refuse with its own advice instead. But a refusal ends the command, and other controllers of the cluster may still work. `recover` changes nothing while the controllers agree with storage, so the advice is safe in any outage.
