# Living inside a framework

## The problem

`RangefenceClient.builder(...).build()` threw `NoClassDefFoundError` in any application under the BOM of Spring Boot 3.5 or
Quarkus 3.27. Both hold Netty at 4.1, and a BOM overrides a library's own choice. We had built on 4.2's `IoHandlerFactory`. No test
saw it, because every test resolved our own versions.

The client also showed 55 public types in five packages, among them our frame reader and Netty's `ByteBuf`.

## Options

| Option | For | Against |
|---|---|---|
| Shade Netty into the client | No BOM can reach it | `loops.group()` is documented to give the application a Netty `EventLoopGroup` to share, which a relocated Netty cannot be. Linked mode, the admin client and the PostgreSQL store would each need a shaded twin that agrees with the others |
| Shade Netty for the whole project | One variant of each artifact | The same broken promise, and `mvn test` no longer works without a package phase |
| The JDK's own sockets in the client | No dependency | A second transport, and the JDK's slower TLS |
| Use only what 4.1 and 4.2 share | One artifact, as before | Deprecated classes under 4.2, and a test must hold the line |

We reasoned about the first three and built only the last. It took one method: the event loop groups of 4.1 still exist in 4.2, as thin
subclasses of the new one.

## What went wrong

The first version chose the group with `EPOLL ? new EpollEventLoopGroup(...) : new NioEventLoopGroup(...)`. That names no class of 4.2, yet it failed
under 4.1 just as before. The compiler writes the two branches' common superclass into the method's stack map, and that class exists only in 4.2.
So reading imports cannot show that the code fits. `FrameworksIT` has Maven resolve the client and linked mode under each real BOM, and runs both with TLS.

We also moved `Security.node` out of sight as an internal, and had to put it back: the page on linked mode names it. What the docs name is the API,
whatever the code seems to say.

## The modules

There were 24 in one list, and every server started with all 95 jars, the benchmark's Jedis and Lettuce among them. Now folders say who runs what, and a
server's class path is the manifest of the launcher's jar. We aimed for 13 modules and have 16. `rangefence-linked` and `rangefence-control` stay because users' builds
name them. The launcher is apart from the command line because that is what keeps the tools off a server's class path. The Java packages kept their names wherever
users or logs show them.
