# Two suspicions about JRaft, left as they are

[checking-jraft.md](checking-jraft.md) lists both. We read them again, reproduced neither, and changed nothing.

- **An append may be acknowledged in a term that is not stored yet.** It matters only if the process then crashes. Every start is a new voter that a majority must admit, and
  `admission.pml` holds with a disk that has gone back by any amount, of which a forgotten term is one case.
- **A snapshot that is sent again while it loads throws.** The replica opens its files again, and has the snapshot. Declining a second install would avoid that half second, but one install that never ended would then wedge the replica.
