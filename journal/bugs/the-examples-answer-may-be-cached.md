# An HTTP cache could keep the example's "allowed"

A review of the permission service found it. Nobody showed it with a real HTTP cache.

The service and its front end sent no `Cache-Control`, so a browser or a proxy was free to keep "allowed" past a revocation.
Both now send `no-store`, which costs nothing. `LinkedModeIT` checks the header of each.
