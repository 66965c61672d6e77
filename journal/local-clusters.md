# A cluster of real processes on one machine

The demo, the benchmark, the fault scenarios and the acceptance tests all need ten or more server
processes, and many such clusters run side by side on one machine. `LocalCluster` starts each node with
the same command and config file as an operator would, so that every test also tests those.

## Finding a process again

One command starts a node, and a later one kills it. A pid file alone is unsafe, since pids are reused.

| Option | Verdict |
|---|---|
| Pid plus start time | The JDK derives a start time from the boot time, which moves when the clock is stepped. We step clocks on purpose. |
| A supervisor process | One more thing that can die, and every command would need a protocol to it. |
| Pid plus a mark on the command line | Chosen. The JVM's first argument names the node's folder. A zombie has no command line, so it counts as dead too. |

The class path goes in the environment, because the JDK reads only the first page of a command line.

## Ports

Testing that a port is free does not reserve it, and a killed node's port is free but spoken for. Port 0
is no answer either: addresses must survive restarts, and outgoing connections take ports from the same
range. So ports come in blocks of 100 below 32768, and a block belongs to whoever has bound its marker
port. Lock files would also work, but not between users, and they need a shared folder.

## Cleaning up after a killed parent

A shutdown hook does not run on SIGKILL. Nodes that watch their parent cannot act while they are paused,
which is when fault tests get killed. Linux's parent-death signal follows the parent's *thread*, and
deletes no files. We chose a small extra JVM that waits on a pipe from the parent, and then kills the nodes
and deletes the folder. `DemoIT` kills the demo to check it.

## What went wrong

**Ten idle nodes took 20 GB.** On the first day of real clusters the kernel killed ten JVMs for want of
memory, while each node's resident size was 160 to 360 MB. `free` showed over 60 GB as "shared". ZGC
keeps its heap in a memory file and allocates the initial heap at once, by default 1/64 of the machine:
2,016 MB for each process on 125 GB. Untouched pages of that file count toward nobody's resident size.
We had assumed that `SoftMaxHeapSize` bounded it. `-Xms32m` does.

**The next fix spoiled standard output.** A soft limit above the maximum heap stops the JVM from
starting, so we raised the maximum to 60% of memory. On a large machine ZGC then warned about
`vm.max_map_count`, on standard output, ahead of a command's result; an acceptance test caught it. We took
the percentage back, and sent the JVM's log to standard error. `-XX:+DisplayVMOutputToStderr` alone does
not do that.

**A failed `cluster up` killed what it had started.** That looked tidy, but it would also kill a node
that needed more than two minutes to catch up. Now only a cluster's first start is undone.
