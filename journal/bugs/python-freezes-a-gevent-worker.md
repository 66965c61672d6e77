# Python's client froze a preloaded gevent worker

Under `gunicorn --preload -k gevent`, once more greenlets read than a `BlockingConnectionPool` had connections, the whole worker stood still until the pool's timeout.

The client imported `SimpleQueue` by name, before the worker had gevent replace that class. A wait on the original blocks the thread, and with it the greenlets that hold the connections.
The class is now looked up when a process makes its first call, which is after the fork and the patch.

Test: `test_interruptions.py` replaces the class after the import, as gevent does, so that CI needs no gevent. Under real gunicorn and gevent, 12 requests at once on 4 connections now take 143 ms, and none fails.
