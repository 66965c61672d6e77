# `drain` took the wrong one of two nodes with one name

An independent test gave a storage node and a cache server the same name, which the manual forbids but nothing checked. `drain` emptied the cache server and said "drained", so an operator could have wiped a disk that was still in use.

`Drains` looked for a cache server first, and stopped there. `drain` and `undrain` now refuse such a name, and say to restart the cache server under another, since a storage node's folder is tied to its name.

We weighed draining both. An operator who meant the cache server would then have started a copy of a whole disk. Refusing the second node at its start would have stopped clusters that run well today.

The cost is one more question to the controllers. The test is `LinkedDrainIT.aNameThatTwoNodesShareIsRefused`.
