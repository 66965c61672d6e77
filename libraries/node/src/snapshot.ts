import type { Entry, Key, Listing } from "./answers.js";
import { ReadError } from "./errors.js";
import { type Answers, type Clause, distinct, type ListOptions, Reader } from "./reader.js";

type Send = (words: Key[]) => Promise<unknown>;

export const CLAUSES_IN_A_COMMAND = 1024;

/** A rerun rejects calls that the function has not awaited yet. Node would exit on those. */
function mayGoUnheard<T>(call: Promise<T>): Promise<T> {
  call.catch(() => {});
  return call;
}

/** One run's view. Calls that are made side by side travel as one step. */
class Snapshot extends Reader {
  #changed = false;
  #ended = false;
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
      throw new Error("a snapshot may be used only until its function has ended");
    }
    if (this.#waiting.push(clauses) === 1) {
      // The turn lets chains of promises of different lengths all get this far.
      const step = (): Promise<Answers> => new Promise(setImmediate).then(() => this.#step());
      this.#lastStep = this.#lastStep.then(step, step);
    }
    return this.#lastStep as Promise<Answers>;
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
      throw new ReadError("a key of the snapshot has changed; the read starts again");
    }
    return this.known;
  }

  /** Says whether what the function made of this view stands. */
  end(): boolean {
    this.#ended = true;
    return !this.#changed;
  }
}

/** A later run begins with all that the run before it asked for, as of one newer instant. */
export async function readInSteps<T>(send: Send, reader: (view: Reader) => Promise<T>): Promise<T> {
  let view = new Snapshot(send, "0", new Map());
  for (;;) {
    try {
      const result = await reader(view);
      if (view.end()) {
        return result;
      }
    } catch (error) {
      if (view.end()) {
        throw error;
      }
    }
    view = new Snapshot(send, view.token, view.known);
  }
}
