import type { Entry, Key, Listing } from "./answers.js";
import { ReadError } from "./errors.js";
import { type Answers, type Clause, distinct, type ListOptions, Reader } from "./reader.js";
import { Rejections } from "./rejections.js";

type Send = (words: Key[]) => Promise<unknown>;

export const CLAUSES_IN_A_COMMAND = 1024;

/** A rerun rejects calls that the function has not awaited yet. Node would exit on those. */
function mayGoUnheard<T>(call: Promise<T>): Promise<T> {
  call.catch(() => {});
  return call;
}

/** One run's view. Calls that are made side by side travel as one step. */
class Snapshot extends Reader {
  readonly #rejections = new Rejections();
  #changed = false;
  #ended = false;
  #threw = false;
  #waiting: Clause[][] = [];
  #lastStep: Promise<unknown> = Promise.resolve();

  /** `known` is in the token's order. */
  constructor(
    readonly send: Send,
    public token: Key,
    public known: Answers,
  ) {
    super();
  }

  override get(key: Key): Promise<Entry> {
    return mayGoUnheard(super.get(key));
  }

  override getAll(keys: Iterable<Key>): Promise<Entry[]> {
    return mayGoUnheard(super.getAll(keys));
  }

  override list(prefix: Key, options?: ListOptions): Promise<Listing> {
    return mayGoUnheard(super.list(prefix, options));
  }

  override listAll(prefixes: Iterable<Key>, options?: ListOptions): Promise<Listing[]> {
    return mayGoUnheard(super.listAll(prefixes, options));
  }

  protected async answer(clauses: Clause[]): Promise<Answers> {
    if (this.#ended) {
      throw this.#excuse(new Error("a snapshot may be used only until its function has ended"));
    }
    if (this.#waiting.push(clauses) === 1) {
      // The turn lets chains of promises of different lengths all get this far.
      const step = (): Promise<Answers> =>
        new Promise(setImmediate)
          .then(() => this.#step())
          .catch((error) => Promise.reject(this.#excuse(error)));
      this.#lastStep = this.#lastStep.then(step, step);
    }
    return this.#lastStep as Promise<Answers>;
  }

  /** Once the function has returned a result that stands, only Node can report a failure. */
  #excuse(error: Error): Error {
    const returned = this.#ended && !this.#changed && !this.#threw;
    return returned ? error : this.#rejections.adopt(error);
  }

  async #step(): Promise<Answers> {
    const unread = distinct(this.#waiting.splice(0).flat()).filter(({ id }) => !this.known.has(id));
    while (unread.length > 0 && !this.#changed) {
      const part = unread.splice(0, CLAUSES_IN_A_COMMAND);
      const reply = await this.send(["RF.STEP", this.token, ...part.flatMap(({ words }) => words)]);
      const [token, earlier, answers] = reply as [Buffer, unknown[] | null, unknown[]];
      this.token = token;
      if (earlier !== null) {
        this.#changed = true;
        this.known = new Map([...this.known.keys()].map((id, i) => [id, earlier[i]]));
      }
      for (const [i, { id }] of part.entries()) {
        this.known.set(id, answers[i]);
      }
    }
    if (this.#changed) {
      throw new ReadError("a key of the snapshot has changed; the read starts again", {
        reason: "conflict",
      });
    }
    return this.known;
  }

  /** Gives null if what the function made of this view does not stand. */
  async run<T>(reader: (view: Reader) => Promise<T>): Promise<{ result: T } | null> {
    let result: T;
    try {
      result = await reader(this);
    } catch (error) {
      this.#threw = true;
      if (this.#changed) {
        return null;
      }
      throw Rejections.forCaller(error);
    } finally {
      this.#ended = true;
    }
    if (this.#changed) {
      return null;
    }
    await this.#rejections.requireHeard();
    return { result };
  }
}

/** An iterator is true whatever it would yield, and would read after the view has ended. */
function finished<T>(result: T): T {
  const lazy = Object(result);
  if (typeof lazy.next === "function" && (Symbol.iterator in lazy || Symbol.asyncIterator in lazy)) {
    throw new TypeError("a snapshot's function must return a finished result, not an iterator");
  }
  return result;
}

/** A later run begins with all that the run before it asked for, as of one newer instant. */
export async function readInSteps<T>(send: Send, reader: (view: Reader) => Promise<T>): Promise<T> {
  let view = new Snapshot(send, "0", new Map());
  for (;;) {
    const standing = await view.run(reader);
    if (standing) {
      return finished(standing.result);
    }
    view = new Snapshot(send, view.token, view.known);
  }
}
