# Two messages left the operator guessing

An independent test of the operator's tools found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the sole controller was emptied, `restore` said only that no controller leads | That controller founds no group beside used storage, so it answers as any controller without a leader does | Every command's message now names `recover`, for data that is lost | `AdminAccessTest` |
| A backup or an export onto a full disk said only "No space left on device" | The JDK names no file when a write fails | Both commands put their place before such a message | `WholeJobIT` |

The controller could refuse with its own advice instead. But a refusal ends the command, and other controllers of the cluster may still work. `recover` changes nothing while the controllers agree with storage, so the advice is safe in any outage.
