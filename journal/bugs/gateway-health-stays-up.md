# A gateway that reached no server said that it was up

Found by a model that tested the gateway. The expired certificate was found by a model's review.

With its only cache server killed, every `GET` failed for 40 s, and `/health` answered 200. The check asked only until its first success.

The gateway now pings one server each second, turns to up to 16 owners and its configured addresses when that is silent, and fails the check after 5 s with no answer from any. That is one more link for each gateway.
Counting failed commands would say nothing of a gateway that a load balancer has left idle. Reading a key would fail every gateway at once for one lost storage group.

A node whose certificate had run out could open no link, and only had a note about it. That now fails the check too.

Tests: `ReachabilityTest` and `KeyringCommandsTest.aCertificateThatHasRunOutIsAProblem`.
