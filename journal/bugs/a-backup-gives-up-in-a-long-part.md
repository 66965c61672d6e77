# A backup gives up at the first failure in a long part

Found by a model that tested the operator's tools. With 48 MB under one tag at 1 MB/s, killing the group's leader after 70 s ended the backup with no second try.

The timeout counted from the last finished part, so steady copying counted as a stall. At 6 TB every part takes minutes.

| Option | Verdict |
|---|---|
| Count from the first failure | A second failure a minute later in the same part still ends it |
| Count from the last answer | A part that always fails at one byte is tried for ever |
| Add up the time in which storage did not answer, until a new part is done | Chosen, as `Stall` |

Test: `StallTest`. A half-copied part is still copied again from its start.
