# Following a name to a new address

Status: current.

## The problem

A restarted container keeps its name and gets a new address. A default JVM keeps the old one for 30 s, and an unknown name for 10. In a quick roll of two cache servers, 485 to 702 reads failed.
Nodes set the JVM's limit themselves. The client is a guest in somebody's JVM, where that setting is global and is read only once.

## Options

| Option | Why, or why not |
|---|---|
| Tell users to set `networkaddress.cache.ttl` | The default would stay wrong |
| A DNS resolver of our own, such as Netty's | It passes by the system's and the JVM's rules (`nsswitch`, hosts files, resolver providers), and adds two jars |
| Vary the case of the name, which the JVM's cache takes for another | Hosts files are not always read without regard to case, and it leans on a private detail |
| IP addresses in the map | It changes the lease, the controllers' log and the map, all of which must work beside the last release. A server that listens on every address does not know its own |
| **Ask a server that works** | One small protocol, used only after a failure. A server of the last release refuses it, and nothing is lost |

What the other server finds is only a further candidate, since it may see another network than the client does. The client takes whichever accepts a connection. A server looks up only the names of the map.

A pod's former address often drops packets, and a dial to it would take 5 s to fail. So a dial looks again every 250 ms until it is connected, and ends if the name leads elsewhere.

## Result

The script of the quick roll, with `create` added, once on each build: before, 768 of 1,993 reads failed, with 20.7 s between two answers. Now none of 2,021 fails, and the longest gap is 0.1 s.

## What is left

If all servers move at once, nobody can be asked, and the client waits for its JVM. If another server of the same cluster takes over the old address, the dial succeeds and the client gets redirects until that link closes. The chart avoids both, as its cache servers go by their addresses.
