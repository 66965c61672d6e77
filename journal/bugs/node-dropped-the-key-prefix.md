# The Node client dropped `keyPrefix`

An independent test gave two tenants pools with different `keyPrefix` settings. One tenant's grant then read as "allow" for the other, since node-redis applies no prefix in `sendCommand`.

The constructor now refuses a client or pool with a prefix. Applying it would have hidden the keys that such programs have already written, without a word.
A pool shows its prefix only in an internal property, which `client.test.ts` pins.
