import { type Answer, answerOf, type Entry, type Found, isSame, type Key, type Listing } from "./answers.js";
import type { Copies, Send } from "./copies.js";
import { ReadError } from "./errors.js";
import { type Answers, type Clause, distinct, type ListOptions, Reader, wordsOf } from "./reader.js";
import { Rejections } from "./rejections.js";

export const CLAUSES_IN_A_COMMAND = 1024;

/** A rerun rejects calls that the function has not awaited yet. Node would exit on those. */
function mayGoUnheard<T>(call: Promise<T>): Promise<T> {
  call.catch(() => {});
  return call;
}

/** What a snapshot knows, through all its runs (U3). */
class Seen {
  token: Key = "0";

  /** What the gateway reads again at each step, in the token's order. */
  readonly remote: Clause[] = [];

  /** What copies have answered. */
  local: Clause[] = [];

  /** Copies have answered these, but were not seen to outlast the latest step. */
  doubted: Clause[] = [];

  /** All are of one instant, except for the doubted. */
  answers: Answers = new Map();

  /** From before that instant: the latest step's, or else the snapshot's start. */
  mark: number;

  constructor(
    readonly copies: Copies,
    readonly send: Send,
  ) {
    this.mark = copies.mark();
  }

  /** Takes what copies can answer, and says whether all these are known now. */
  has(clauses: Clause[]): boolean {
    if (this.doubted.length > 0) {
      return false;
    }
    if (clauses.every(({ id }) => this.answers.has(id))) {
      return true;
    }
    // Each time anew, since the user's rights may have been withdrawn after the instant.
    const sight = this.copies.sight(this.mark);
    let all = true;
    for (const clause of clauses) {
      if (!this.answers.has(clause.id)) {
        const answer = sight?.find(clause.id);
        if (answer) {
          this.answers.set(clause.id, answer);
          this.local.push(clause);
        } else {
          all = false;
        }
      }
    }
    return all;
  }

  /** Asks for the doubted, and for what it can of `unread`. */
  async step(unread: Clause[], onChange: () => unknown): Promise<void> {
    const again = this.doubted.slice(0, CLAUSES_IN_A_COMMAND);
    const part = [...again, ...unread.splice(0, CLAUSES_IN_A_COMMAND - again.length)];
    const mark = this.copies.mark();
    const words = [this.token, ...wordsOf(part)];
    const { reply, keep } = await this.copies.ask(this.send, "RF.STEP", words);
    const [token, earlier, replies] = reply as [Buffer, unknown[] | null, unknown[]];
    const added = part.map((clause, i) => answerOf(clause, replies[i]));
    keep(part, added);

    const before = this.answers;
    this.answers = new Map(before); // A call that has been given those may not have used them yet.
    earlier?.forEach((each, i) => {
      this.answers.set(this.remote[i].id, answerOf(this.remote[i], each));
    });
    part.forEach(({ id }, i) => {
      this.answers.set(id, added[i]);
    });
    this.token = token;
    this.remote.push(...part);
    this.mark = mark;
    const sight = this.copies.sight(mark);
    const outlasts = ({ id }: Clause): boolean => sight?.find(id) === before.get(id);
    this.doubted = [...this.doubted.slice(again.length), ...this.local.filter((it) => !outlasts(it))];
    this.local = this.local.filter(outlasts);
    if (earlier || again.some(({ id }, i) => !isSame(before.get(id) as Answer, added[i]))) {
      onChange();
    }
  }
}

/** One run's view. Calls that are made side by side travel as one step. */
class Snapshot extends Reader {
  readonly #rejections = new Rejections();
  #changed = false;
  #ended = false;
  #threw = false;
  #stepping = false;
  #waiting: Clause[][] = [];
  #lastStep: Promise<unknown> = Promise.resolve();
  readonly #seen: Seen;

  constructor(seen: Seen) {
    super();
    this.#seen = seen;
  }

  override get(key: Key): Promise<Found | null> {
    return mayGoUnheard(super.get(key));
  }

  override getAll(keys: Iterable<Key>): Promise<(Found | null)[]> {
    return mayGoUnheard(super.getAll(keys));
  }

  override entry(key: Key): Promise<Entry> {
    return mayGoUnheard(super.entry(key));
  }

  override entries(keys: Iterable<Key>): Promise<Entry[]> {
    return mayGoUnheard(super.entries(keys));
  }

  override list(prefix: Key, options?: ListOptions): Promise<Listing> {
    return mayGoUnheard(super.list(prefix, options));
  }

  override listAll(prefixes: Iterable<Key>, options?: ListOptions): Promise<Listing[]> {
    return mayGoUnheard(super.listAll(prefixes, options));
  }

  protected answer(clauses: Clause[]): Answers | Promise<Answers> {
    if (this.#ended) {
      throw this.#excuse(new Error("a snapshot may be used only until its function has ended"));
    }
    if (!this.#changed && !this.#stepping && this.#seen.has(clauses)) {
      return this.#seen.answers;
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
    const seen = this.#seen;
    const wanted = distinct(this.#waiting.splice(0).flat());
    if (!this.#changed && !seen.has(wanted)) {
      const unread = wanted.filter(({ id }) => !seen.answers.has(id));
      this.#stepping = true;
      try {
        while (unread.length + seen.doubted.length > 0 && !this.#changed) {
          await seen.step(unread, () => (this.#changed = true));
        }
      } finally {
        this.#stepping = false;
      }
    }
    if (this.#changed) {
      throw new ReadError("a key of the snapshot has changed; the read starts again", {
        reason: "conflict",
      });
    }
    return seen.answers;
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
export async function readInSteps<T>(
  copies: Copies,
  send: Send,
  reader: (view: Reader) => Promise<T>,
): Promise<T> {
  const seen = new Seen(copies, send);
  for (;;) {
    const standing = await new Snapshot(seen).run(reader);
    if (standing) {
      if (seen.remote.length === 0) {
        copies.countUse();
      }
      return finished(standing.result);
    }
  }
}
