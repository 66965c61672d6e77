# The permission service failed requests as it stopped

An independent test of 0.4.0 found it. At SIGTERM, reads got 503 although a second copy of the service was up.

The shutdown hook closed the cache while the HTTP server still took requests. It now stops the HTTP server first, which lets open requests end, and a front end turns to another copy.
A stop can take up to 15 s longer. `LinkedModeIT` asks the service until its port closes, and allows no other answer than the right one.
