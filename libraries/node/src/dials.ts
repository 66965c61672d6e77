import { RedisClient } from "redis";

type Dialled = typeof RedisClient.prototype;

let onDial: ((connection: Dialled) => void) | undefined;
let wrapped = false;

/**
 * Runs `borrow`, and shows each connection that a pool begins to dial in it. A pool has no event for
 * those, and lends them only after their handshakes. So this wraps the `connect` of node-redis.
 */
export function noticingDials<T>(borrow: () => T, notice: (connection: Dialled) => void): T {
  if (!wrapped) {
    wrapped = true;
    RedisClient.prototype.connect = new Proxy(RedisClient.prototype.connect, {
      apply(connect, connection, none) {
        onDial?.(connection);
        return Reflect.apply(connect, connection, none);
      },
    });
  }
  onDial = notice;
  try {
    return borrow();
  } finally {
    onDial = undefined;
  }
}
