# A server that was welcomed got no map

Open. A review suspected it, and an independent test of 0.4.0 showed it on real processes.

If all controllers die between a new server's welcome and its first map, that server has no map until they are back. A new client whose only address it is cannot start. Other clients lose nothing.

Servers pass maps to each other, but find each other only in a map, and the welcome names no peer. No fix was tried. A peer's address in the welcome should do, and changes a message.

`WelcomeTest` shows it, and is expected to fail.
