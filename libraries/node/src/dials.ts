import { RedisClient } from "redis";

/** Takes over a pool's first `connect` of one connection. */
type Dial = (
  connection: typeof RedisClient.prototype,
  connect: () => Promise<unknown>,
) => Promise<unknown>;

let current: Dial | undefined;
let wrapped = false;

/**
 * Runs `borrow`, and has `dial` open each connection that a pool makes in it. A pool has no event for
 * those, and lends them only after their handshakes. So this wraps the `connect` of node-redis.
 */
export function diallingWith<T>(dial: Dial, borrow: () => T): T {
  if (!wrapped) {
    wrapped = true;
    RedisClient.prototype.connect = new Proxy(RedisClient.prototype.connect, {
      apply(original, connection, none) {
        const connect = (): Promise<unknown> => Reflect.apply(original, connection, none);
        return current ? current(connection, connect) : connect();
      },
    });
  }
  current = dial;
  try {
    return borrow();
  } finally {
    current = undefined;
  }
}
