import { answerOf, type Key, toBytes, type Version } from "./answers.js";
import type { Batch, Condition } from "./batch.js";
import { Copies, DEFAULT_MEMORY, type Send } from "./copies.js";
import { ConflictError, ReadError } from "./errors.js";
import { detailsOf, exchange, type Redis, type Replied, Watchdog } from "./exchange.js";
import { type Answers, type Clause, distinct, Reader, wordsOf } from "./reader.js";
import { CLAUSES_IN_A_COMMAND, readInSteps } from "./snapshot.js";

export interface ClientOptions {
  /** Limits each call, in milliseconds. A pool has its own limit for a connection. */
  readonly timeout?: number;

  /** The bytes of copies to keep if the gateway is on this host. They are as fresh as it is. */
  readonly copyMemory?: number;
}

/**
 * The address, TLS and login are those of `redis`.
 *
 * A read that fails rejects with a ReadError. A write resolves only if it has committed, and
 * otherwise rejects with a ConflictError, a RefusedError or an UnknownOutcomeError.
 */
export class Client extends Reader {
  readonly #redis: Redis;
  readonly #timeout: number;
  readonly #copies: Copies;

  constructor(redis: Redis, { timeout = 5000, copyMemory = DEFAULT_MEMORY }: ClientOptions = {}) {
    super();
    if (!(timeout > 0 && Number.isFinite(timeout))) {
      throw new RangeError("the timeout must be a positive number of milliseconds");
    }
    // A pool shows its prefix nowhere else.
    if ("_keyPrefix" in redis && redis._keyPrefix) {
      throw new TypeError("keyPrefix is not supported: leave it out, and put it into your keys");
    }
    if (!("execute" in redis)) {
      Watchdog.of(redis); // It must see a handshake begin, to know that it may end it.
    }
    this.#redis = redis;
    this.#timeout = timeout;
    this.#copies = Copies.of(redis, copyMemory);
  }

  /**
   * Runs a function whose reads are all as of one instant during this call. The function runs
   * again if something that it has read changes meanwhile, so it must have no other effect.
   */
  snapshot<T>(reader: (view: Reader) => Promise<T>): Promise<T> {
    const deadline = performance.now() + this.#timeout;
    const send: Send = (words) => this.#read(words, deadline - performance.now());
    return readInSteps(this.#copies, send, reader);
  }

  /** Sets a key that still has the version that was read, and gives its new one. */
  put(key: Key, value: string | Buffer, { ifVersion }: Condition): Promise<Version> {
    return this.#write(["RF.CAS", key, ifVersion, value]);
  }

  async delete(key: Key, { ifVersion }: Condition): Promise<void> {
    await this.#write(["RF.CAD", key, ifVersion]);
  }

  /** Gives the new version of the keys that it sets, or null if it only checks. */
  async commit(batch: Batch): Promise<Version | null> {
    const reply = await this.#write(["RF.BATCH", ...batch.words]);
    return reply === "OK" ? null : reply;
  }

  /** @internal */
  protected answer(clauses: Clause[]): Answers | Promise<Answers> {
    const local = clauses.length <= CLAUSES_IN_A_COMMAND && this.#copies.findAll(clauses);
    return local || this.#ask(clauses);
  }

  async #ask(clauses: Clause[]): Promise<Answers> {
    const asked = distinct(clauses);
    if (asked.length > CLAUSES_IN_A_COMMAND) {
      const limit = `outside a snapshot the limit is ${CLAUSES_IN_A_COMMAND}`;
      throw new ReadError(`too many keys; ${limit}`, { reason: "invalid" });
    }
    if (asked.length === 0) {
      return new Map();
    }
    const send: Send = (words) => this.#read(words, this.#timeout);
    const { reply, keep } = await this.#copies.ask(send, "RF.READ", wordsOf(asked));
    const answers = asked.map((clause, i) => answerOf(clause, (reply as unknown[])[i]));
    keep(asked, answers);
    return new Map(asked.map(({ id }, i) => [id, answers[i]]));
  }

  async #read(words: Key[], timeout: number): Promise<Replied> {
    if (timeout <= 0) {
      throw new ReadError("the snapshot's time is up", { reason: "timeout" });
    }
    const result = await exchange(this.#redis, words, timeout);
    if ("cause" in result) {
      throw new ReadError(result.cause.message, detailsOf(result.cause));
    }
    return result;
  }

  async #write(words: Key[]): Promise<string> {
    const result = await exchange(this.#redis, words.map(toBytes), this.#timeout);
    if ("cause" in result) {
      if (result.outcome === ConflictError) {
        this.#copies.forget(words); // The version of a missing key can end with no write, or recall.
      }
      throw new result.outcome(result.cause.message, detailsOf(result.cause));
    }
    return String(result.reply);
  }
}
