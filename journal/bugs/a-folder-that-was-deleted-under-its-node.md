# A node whose folder was deleted while it ran was refused at its next start

A model that reviewed storage read this in the code. A running replica makes its folders again, but nobody makes the label. The next start found `state/` alone, and took it for somebody else's files.

A folder that holds only `state/` is now claimed like an empty one. Each replica's roster still names its node, and admission treats what it finds like any disk.
Stopping every writer from making folders would have touched six places. `DataFolderTest` shows it.
