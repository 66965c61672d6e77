import { ReadError } from "./errors.js";

/** Whose each error is. Null marks one that has left its snapshot, whatever its cause. */
const errors = new WeakMap<Error, Rejections | null>();
const promises = new WeakMap<object, Rejections>();
let interceptor: typeof process.emit | undefined;

/**
 * Takes over from Node the rejections that one run's view causes, while nobody awaits them.
 *
 * A view fails all its open reads at once. The function ends at the first, and never awaits what
 * it has derived from the others. Those promises are out of our reach, so they are known by their
 * error, or its cause. Every other rejection keeps Node's rule.
 */
export class Rejections {
  readonly #unheard = new Map<object, Error>();
  readonly #errors: Error[] = [];

  adopt<E extends Error>(error: E): E {
    Rejections.#intercept();
    errors.set(error, this);
    this.#errors.push(error);
    return error;
  }

  /** For a run that has returned. Its result may rest on a read whose failure it never heard of. */
  async requireHeard(): Promise<void> {
    if (this.#errors.length === 0) {
      return;
    }
    await new Promise(setImmediate); // Node reports at the end of a turn.
    if (this.#unheard.size > 0) {
      throw Rejections.forCaller(this.#unheard.values().next().value);
    }
    for (const error of this.#errors) {
      errors.delete(error);
    }
  }

  /** What the snapshot itself rejects with. Its caller must handle that like any rejection. */
  static forCaller(error: unknown): unknown {
    if (error instanceof ReadError && errors.get(error)) {
      return new ReadError(error.message, { cause: error.cause, reason: error.reason });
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
    const run = name === "unhandledRejection" ? ownerOf(subject) : null;
    if (run) {
      promises.set(promise as object, run);
      run.#unheard.set(promise as object, subject as Error);
    }
    return run !== null;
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
