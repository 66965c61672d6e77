# A stale health check, a wrong cause, and a deprecated call

Found by independent tests of a first deployment and of newer dependencies.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gateway that started before `create` served reads, but its next `/health` was a 503 that advised `create` | It tried to join again only when its health was asked for, and answered with the attempt before | It tries again by itself | `JoiningTest` |
| Certificates that the user could not read were reported as the wrong folder | One message covered a missing and an unreadable file | It says which | `TlsFolderTest` |
| With redis-py 8 and warnings as errors, asyncio reads raised | That release renamed `can_read_destructive` | The client calls the new name where it exists | `test_asyncio.py` |
