import { promiseHooks } from "node:v8";
import { ReadError } from "./errors.js";

/** Whose each error is. Null marks one that has left its snapshot, whatever its cause. */
const errors = new WeakMap<Error, Rejections | null>();
const promises = new WeakMap<object, Rejections>();
let interceptor: typeof process.emit | undefined;
let spreading = false;

/**
 * Takes over from Node the rejections that one run's view causes, while nobody awaits them.
 *
 * A view fails all its open reads at once. The function ends at the first, and never awaits what
 * it has derived from the others. Those promises are out of our reach, so they are known by the
 * turn in which they fail, or else by their error or its cause. Every other rejection keeps Node's
 * rule.
 */
export class Rejections {
  readonly #unheard = new Map<object, unknown>();
  #used = false;
  #released = false;

  /** `isVoid` says whether the run has no result, so that its failures matter to nobody. */
  constructor(
    readonly isVoid: () => boolean,
    readonly onUnheard?: () => void,
  ) {}

  /** Rejects in a turn of its own. An older promise that settles in that turn does so over this. */
  raise(error: Error): Promise<never> {
    this.#used = true;
    errors.set(error, this);
    return new Promise((_, reject) => {
      setImmediate(() => {
        Rejections.#intercept();
        this.#watchThisTurn();
        reject(error);
      });
    });
  }

  #watchThisTurn(): void {
    const younger = new Set<Promise<unknown>>();
    const struck: Promise<unknown>[] = [];
    const stop = promiseHooks.createHook({
      init: (promise) => younger.add(promise),
      settled: (promise) => younger.has(promise) || struck.push(promise),
    });
    const end = (): void => {
      stop();
      spreading = false;
      for (const promise of struck) {
        if (this.isVoid()) {
          promise.catch(() => {});
        } else {
          promises.set(promise, this);
        }
      }
    };
    spreading = true;
    queueMicrotask(() => process.nextTick(end)); // After all microtasks, and before Node reports.
  }

  /** Keeps what a snapshot's caller does next out of a turn that is being watched. */
  static async leaveTurn(): Promise<void> {
    if (spreading) {
      await new Promise(setImmediate);
    }
  }

  /** For a run that has returned. Its result may rest on a read whose failure it never heard of. */
  async requireHeard(): Promise<void> {
    if (this.#used) {
      await new Promise(setImmediate); // Node reports at the end of a turn.
    }
    if (this.#unheard.size > 0) {
      throw Rejections.forCaller(this.#unheard.values().next().value);
    }
    this.#released = true;
  }

  /** What the snapshot itself rejects with. Its caller must handle that like any rejection. */
  static forCaller(error: unknown): unknown {
    if (error instanceof ReadError && errors.get(error)) {
      return new ReadError(error.message, { cause: error.cause });
    } else if (error instanceof Error) {
      errors.set(error, null);
    }
    return error;
  }

  /**
   * A listener would not do: it changes the rule for all, and cannot stop the others. Some libraries
   * put their own copy of `process.emit` back, so this looks each time.
   */
  static #intercept(): void {
    if (process.emit !== interceptor) {
      interceptor = new Proxy(process.emit, {
        apply: (emit, self, event) => Rejections.#take(event) || Reflect.apply(emit, self, event),
      });
      process.emit = interceptor;
    }
  }

  static #take([name, subject, promise]: unknown[]): boolean {
    if (name === "rejectionHandled") {
      const run = promises.get(subject as object);
      return run ? run.#unheard.delete(subject as object) : false;
    }
    const run =
      name === "unhandledRejection" && (promises.get(promise as object) ?? ownerOf(subject));
    if (!run || run.#released) {
      return false;
    }
    promises.set(promise as object, run);
    run.#unheard.set(promise as object, subject);
    run.onUnheard?.();
    return true;
  }
}

function ownerOf(reason: unknown, outer: unknown[] = []): Rejections | null {
  if (!(reason instanceof Error) || outer.includes(reason)) {
    return null;
  }
  const known = errors.get(reason);
  if (known !== undefined) {
    return known;
  }
  const causes = reason instanceof AggregateError ? reason.errors : [reason.cause];
  const owners = causes.map((cause) => ownerOf(cause, [...outer, reason]));
  return owners.includes(null) ? null : (owners[0] ?? null);
}
