import { errorMonitor } from "node:events";
import { ClientOfflineError, ErrorReply, RESP_TYPES, TimeoutError, TimeoutReadError } from "redis";
import type { Key } from "./answers.js";
import { diallingWith } from "./dials.js";
import {
  ConflictError,
  type Reason,
  RefusedError,
  UnknownOutcomeError,
  type WriteError,
} from "./errors.js";

/** What `createClient` of node-redis makes. */
export interface Connection {
  readonly isOpen: boolean;
  readonly isReady: boolean;
  sendCommand(words: Key[], options: object): Promise<unknown>;
  connect(): Promise<unknown>;
  destroy(): void;
  on(event: string | symbol, listener: () => void): unknown;
}

/** What `createClientPool` of node-redis makes. */
export interface Pool {
  readonly isOpen: boolean;
  readonly isClosing?: boolean;
  execute(task: (connection: Connection) => Promise<void>): Promise<unknown>;
}

/** A client or a pool of node-redis. */
export type Redis = Connection | Pool;

export interface Replied {
  readonly reply: unknown;

  /** False once the socket that brought the reply has gone. The next may be another user's. */
  readonly isStillLoggedIn: () => boolean;

  /** Has the listener run once, when that socket goes. It is kept only once. */
  readonly onLogout: (listener: () => void) => void;
}

/** A command's own reply, or else why there is none, and what that means for a write. */
type Result = Replied | { cause: Error; outcome: typeof WriteError };

const AS_BYTES = { [RESP_TYPES.BLOB_STRING]: Buffer };

/** A gateway answers each command within 2 s. */
const PROBE = { timeout: 2000, rejectInFlight: true };

/** As long as node-redis gives the dial itself. */
const FIRST_HANDSHAKE_MILLIS = 5000;

/** Sends a command at most once. A pool gets its connection back only with no reply outstanding. */
export function exchange(redis: Redis, words: Key[], timeout: number): Promise<Result> {
  return new Promise((resolve) => {
    // A pool can both run a task and reject it, in either order. The first of the two decides.
    let decided = false;
    const use = async (connection: Connection): Promise<void> => {
      if (!decided) {
        const watchdog = Watchdog.of(connection);
        decided = true;
        const result = await ask(connection, words, timeout);
        resolve(result);
        if ("cause" in result && (isTimeout(result.cause) || isLoggedOut(result.cause))) {
          await watchdog.redialIfStuck(() => redis === connection || redis.isOpen);
        } else if ("reply" in result || result.cause instanceof ErrorReply) {
          watchdog.replies++;
        }
      }
    };
    ("execute" in redis ? borrow(redis, use) : use(redis)).catch((cause: Error) => {
      if (!decided) {
        decided = true;
        resolve({ cause, outcome: RefusedError });
      }
    });
  });
}

function borrow(pool: Pool, use: (connection: Connection) => Promise<void>): Promise<unknown> {
  return diallingWith(
    (fresh, connect) => Watchdog.of(fresh).dialFirst(connect, () => pool.isOpen && !pool.isClosing),
    () => pool.execute(use),
  );
}

async function ask(connection: Connection, words: Key[], timeout: number): Promise<Result> {
  if (!connection.isOpen) {
    return { cause: new Error("the connection is closed"), outcome: RefusedError };
  }
  try {
    const options = { typeMapping: AS_BYTES, timeout: Math.ceil(timeout), rejectInFlight: true };
    const reply = await connection.sendCommand(words, options);
    const watchdog = Watchdog.of(connection);
    const { changes } = watchdog;
    return {
      reply,
      isStillLoggedIn: () => connection.isReady && watchdog.changes === changes,
      onLogout: (listener) => watchdog.onChange.add(listener),
    };
  } catch (cause) {
    return { cause: cause as Error, outcome: outcomeOf(cause, connection) };
  }
}

function outcomeOf(cause: unknown, connection: Connection): typeof WriteError {
  if (cause instanceof TimeoutError || cause instanceof ClientOfflineError) {
    return RefusedError; // node-redis makes these for one command, which it has not written.
  } else if (!(cause instanceof ErrorReply) || cause.message.startsWith("UNKNOWN ")) {
    return UnknownOutcomeError;
  } else if (cause.message.startsWith("CONFLICT ")) {
    return ConflictError;
  }
  // The error of a handshake also rejects the commands that were sent behind it.
  return connection.isReady ? RefusedError : UnknownOutcomeError;
}

const REASONS: [RegExp, Reason][] = [
  [/ \(unavailable\)$|^ERR max number of clients/, "unavailable"],
  [/ \(denied\)$|^(NOAUTH|NOPERM|WRONGPASS) /, "denied"],
  [/ \(invalid\)$|^(ERR|CROSSSLOT) /, "invalid"],
  [/^CONFLICT /, "conflict"],
];

export function detailsOf(cause: Error): { cause: Error; reason: Reason } {
  const named = cause instanceof ErrorReply && REASONS.find(([text]) => text.test(cause.message));
  return { cause, reason: named ? named[1] : isTimeout(cause) ? "timeout" : "unavailable" };
}

function isTimeout(cause: unknown): boolean {
  return cause instanceof TimeoutError || cause instanceof TimeoutReadError;
}

function isLoggedOut(cause: unknown): boolean {
  return cause instanceof ErrorReply && cause.message.startsWith("NOAUTH ");
}

/** Replaces a socket that is silent or logged out. node-redis would keep it for ever. */
export class Watchdog {
  static readonly #all = new WeakMap<Connection, Watchdog>();
  replies = 0;
  changes = 0;
  readonly onChange = new Set<() => void>();
  #inHandshake = false;
  #probing = false;
  #onSlowHandshake: (() => void) | undefined;
  #handshakeLimit: NodeJS.Timeout | undefined;

  static of(connection: Connection): Watchdog {
    return Watchdog.#all.get(connection) ?? new Watchdog(connection);
  }

  private constructor(readonly connection: Connection) {
    for (const event of ["connect", "ready", "end", errorMonitor]) {
      connection.on(event, () => {
        this.changes++;
        for (const listener of this.onChange) {
          listener();
        }
        this.onChange.clear();
        this.#inHandshake = event === "connect";
        clearTimeout(this.#handshakeLimit);
        if (this.#inHandshake && this.#onSlowHandshake) {
          this.#handshakeLimit = setTimeout(this.#onSlowHandshake, FIRST_HANDSHAKE_MILLIS).unref();
        }
      });
    }
    Watchdog.#all.set(connection, this);
  }

  /**
   * No call can time out on a connection that its pool has never lent, so its handshake has a limit.
   * The pool must not hear of that: it would fail one call, and dial for none of those that wait.
   */
  async dialFirst(connect: () => Promise<unknown>, isWanted: () => boolean): Promise<unknown> {
    for (;;) {
      let slow = false;
      this.#onSlowHandshake = () => {
        slow = true;
        this.connection.destroy();
      };
      try {
        return await connect();
      } catch (error) {
        if (!slow || !isWanted()) {
          throw error;
        }
      } finally {
        this.#onSlowHandshake = undefined;
      }
    }
  }

  async redialIfStuck(isWanted: () => boolean): Promise<void> {
    if (this.#probing) {
      return;
    }
    this.#probing = true;
    const before = this.replies; // The PING may only be waiting behind other commands.
    const stuck = await this.connection.sendCommand(["PING"], PROBE).then(
      () => false,
      (cause) => isLoggedOut(cause) || (isTimeout(cause) && this.replies === before),
    );
    this.#probing = false;
    const { isOpen, isReady } = this.connection;
    // In any other state node-redis is dialling, and two sockets would share one queue of replies.
    if (stuck && (isReady || this.#inHandshake)) {
      this.connection.destroy();
      if (!isReady) {
        await new Promise(setImmediate); // The handshake's own loop must see the end first.
      }
      if (isOpen && isWanted()) {
        this.connection.connect().catch(() => {}); // It reports to the "error" listeners too.
      }
    }
  }
}
