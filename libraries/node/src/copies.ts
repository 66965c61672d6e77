import type { Answer, Key } from "./answers.js";
import { Board, type Term, wordOf } from "./board.js";
import { ReadError } from "./errors.js";
import type { Replied } from "./exchange.js";
import { type Answers, type Clause, clauseOf } from "./reader.js";

export const DEFAULT_MEMORY = 32 << 20;

const CONTACT_MILLIS = 1000;
const RETRY_MILLIS = 10_000;
const ROUNDING_MILLIS = 2;
const COPY_BYTES = 600;
const LISTED_KEY_BYTES = 200;
const RECALL_BYTES = 50;

export type Send = (words: Key[]) => Promise<Replied>;

/** A read's reply, and what takes the answers to its clauses to keep copies of them. */
interface Asked {
  readonly reply: unknown;
  readonly keep: (clauses: Clause[], answers: Answer[]) => void;
}

/** What a reply says about its subleases, and how it came. */
interface Offer {
  readonly name: string;
  readonly table: Buffer;
  readonly user: string;
  readonly sent: Times;
  readonly link: Omit<Replied, "reply">;
}

interface Copy {
  readonly answer: Answer;
  readonly ticket: number;
  readonly term: Term;
  readonly serial: number;
  readonly size: number;
}

interface Times {
  readonly monotonic: number;
  readonly wall: number;
}

function now(): Times {
  return { monotonic: performance.now(), wall: Date.now() };
}

/** The copies under one board, of one user. The oldest leave first. */
class Shelf {
  readonly held = new Map<string, Copy>();

  /** When the latest command left whose reply named the board. */
  sent: Times = { monotonic: -Infinity, wall: -Infinity };

  /** The gateway's clocks at some time after that. */
  theirs: Times = this.sent;

  /** Whether that command's connection would still answer as this user. */
  isStillLoggedIn = (): boolean => false;

  #size = 0;

  /** A new iterator would first pass all the gaps that deleted entries have left. */
  #oldest: Iterator<string> | undefined;

  constructor(
    readonly board: Board,
    readonly user: string,
  ) {}

  put(id: string, copy: Copy, limit: number): void {
    this.drop(id);
    if (copy.size > limit / 4) {
      return;
    }
    this.held.set(id, copy);
    this.#size += copy.size;
    while (this.held.size > 0 && this.#size + RECALL_BYTES * this.board.recalled.size > limit) {
      this.#oldest ??= this.held.keys();
      this.#remove(this.#oldest.next().value);
    }
  }

  drop(id: string): void {
    if (this.#remove(id)) {
      this.#oldest = undefined; // One that stands still keeps each table that the map has had.
    }
  }

  #remove(id: string): boolean {
    this.#size -= this.held.get(id)?.size ?? 0;
    return this.held.delete(id);
  }
}

/** Tells which copies were storage's latest all the time from a mark until it was taken. */
export class Sight {
  constructor(
    readonly shelf: Shelf,
    readonly mark: number,
    readonly monotonic: number,
    readonly wall: number,
  ) {}

  find(id: string): Answer | undefined {
    const copy = this.shelf.held.get(id);
    return copy &&
      copy.term.monotonic > this.monotonic &&
      copy.term.wall > this.wall &&
      !this.shelf.board.recalled.has(copy.ticket) &&
      copy.serial <= this.mark
      ? copy.answer
      : undefined;
  }
}

/**
 * Copies in this process, under the leases of a gateway on the same host (U1, U2).
 *
 * Nothing runs in the background or answers the gateway, so a busy, idle or frozen process delays
 * no write. In any doubt a copy does not count, and the gateway is asked.
 */
export class Copies {
  static readonly #all = new WeakMap<object, Map<number, Copies>>();
  #shelf: Shelf | null = null;
  #serial = 0;
  #uses = 0;
  #retryAt = 0;

  /** The clients of one pool share them. */
  static of(redis: object, memory: number): Copies {
    if (!(memory >= 0)) {
      throw new RangeError("copyMemory must be a number of bytes, or 0 for no copies");
    }
    const byMemory = Copies.#all.get(redis) ?? new Map<number, Copies>();
    const copies = byMemory.get(memory) ?? new Copies(memory);
    Copies.#all.set(redis, byMemory.set(memory, copies));
    return copies;
  }

  private constructor(readonly memory: number) {}

  mark(): number {
    return this.#serial;
  }

  sight(mark: number): Sight | null {
    const shelf = this.#shelf;
    if (shelf === null || !shelf.isStillLoggedIn()) {
      return null;
    }
    const monotonic = performance.now() - shelf.sent.monotonic;
    const wall = Date.now() - shelf.sent.wall;
    if (Math.max(monotonic, wall) >= CONTACT_MILLIS || !shelf.board.catchUp()) {
      return null;
    }
    const { theirs } = shelf;
    return new Sight(shelf, mark, theirs.monotonic + monotonic, theirs.wall + wall);
  }

  findAll(clauses: Clause[]): Answers | null {
    const sight = this.sight(this.mark());
    const answers: Answers = new Map();
    for (const { id } of clauses) {
      const answer = sight?.find(id);
      if (!answer) {
        return null;
      }
      answers.set(id, answer);
    }
    this.countUse();
    return answers;
  }

  /** The gateway keeps its leases alive only for as long as it hears that they are used. */
  countUse(): void {
    this.#uses++;
  }

  forget(keys: Key[]): void {
    for (const key of keys) {
      this.#shelf?.drop(clauseOf("GET", key).id);
    }
  }

  /** Sends a read, and asks for subleases unless this gateway has lately had none to give. */
  async ask(send: Send, verb: string, words: Key[]): Promise<Asked> {
    const sent = now();
    if (this.memory > 0 && sent.monotonic >= this.#retryAt) {
      const uses = String(Math.min(this.#uses, 1_000_000));
      this.#uses = 0;
      try {
        const { reply: leased, ...link } = await send([`${verb}.SUBLET`, uses, ...words]);
        const [reply, name, table, user] = leased as [unknown, Buffer | null, Buffer, Buffer];
        const offer = name && { name: String(name), table, user: String(user), sent, link };
        const keep: Asked["keep"] = (clauses, answers) => {
          if (offer) {
            this.#keep(offer, clauses, answers);
            link.onLogout(this.#closeIfUnused);
            this.#closeIfUnused();
          } else {
            this.#doWithout();
          }
        };
        return { reply, keep };
      } catch (error) {
        if (!(error instanceof ReadError && error.message.startsWith("ERR unknown command"))) {
          throw error;
        }
        this.#doWithout(); // A gateway of 0.4.1.
      }
    }
    return { reply: (await send([verb, ...words])).reply, keep() {} };
  }

  /** No copy counts until the next reply, so a closed connection or pool leaves no file open. */
  readonly #closeIfUnused = (): void => {
    if (this.#shelf?.isStillLoggedIn() === false) {
      this.#shelf.board.close();
    }
  };

  #doWithout(): void {
    this.#shelf?.board.end();
    this.#shelf = null;
    this.#retryAt = performance.now() + RETRY_MILLIS;
  }

  #keep(offer: Offer, clauses: Clause[], answers: Answer[]): void {
    const { table } = offer;
    const position = wordOf(table, 0);
    const shelf = this.#shelfFor(offer, position);
    if (shelf === null || position < shelf.board.start || !shelf.board.catchUp()) {
      return;
    }
    shelf.sent = offer.sent;
    shelf.isStillLoggedIn = offer.link.isStillLoggedIn;
    shelf.theirs = {
      monotonic: wordOf(table, 1) + ROUNDING_MILLIS,
      wall: wordOf(table, 2) + ROUNDING_MILLIS,
    };
    for (let row = 3; row < table.length / 8; row += 5) {
      const [index, ticket, serial, until, untilWall] = [0, 1, 2, 3, 4].map((column) =>
        wordOf(table, row + column),
      );
      const { id } = clauses[index];
      const term = shelf.board.extend(serial, until, untilWall);
      const held = shelf.held.get(id);
      if (held?.ticket !== ticket || held.term !== term) {
        const answer = detached(answers[index]);
        const size = COPY_BYTES + 2 * id.length + sizeOf(answer);
        shelf.put(id, { answer, ticket, term, serial: ++this.#serial, size }, this.memory);
      }
    }
  }

  #shelfFor({ name, user }: Offer, position: number): Shelf | null {
    const board = this.#shelf?.board;
    if (board?.name === name && this.#shelf?.user === user) {
      board.catchUp();
      if (!board.ended && RECALL_BYTES * board.recalled.size <= this.memory / 4) {
        return this.#shelf;
      }
    }
    board?.end();
    try {
      this.#shelf = new Shelf(new Board(name, position), user);
    } catch {
      this.#doWithout();
    }
    return this.#shelf;
  }
}

/** A reply's bytes are its caller's to change, and a part of a larger buffer keeps all of it. */
function detached(answer: Answer): Answer {
  const parts = "digest" in answer ? answer.keys : answer.value ? [answer.value] : [];
  const whole = Buffer.allocUnsafeSlow(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  const own = parts.map((part) => {
    at += part.copy(whole, at);
    return whole.subarray(at - part.length, at);
  });
  return "digest" in answer
    ? { prefix: answer.prefix, digest: answer.digest, keys: own, states: null, shared: true }
    : { value: own[0] ?? null, version: answer.version, shared: true };
}

function sizeOf(answer: Answer): number {
  return "digest" in answer
    ? answer.keys.reduce((sum, key) => sum + 2 * key.length + LISTED_KEY_BYTES, 0)
    : (answer.value?.length ?? 0);
}
