import { isUtf8 } from "node:buffer";
import {
  type Answer,
  type Entry,
  entryOf,
  type Found,
  type Key,
  type KeyAnswer,
  type ListAnswer,
  Listing,
  toBytes,
} from "./answers.js";

export interface ListOptions {
  /** Whether to read the keys' values and versions too. */
  readonly values?: boolean;
}

/** @internal One thing to read. Equal clauses have the same id. */
export interface Clause {
  readonly id: string;
  readonly kind: Kind;
  readonly name: Key;
}

/** @internal */
export type Kind = "GET" | "LIST" | "VALUES";

/** @internal */
export function wordsOf(clauses: Clause[]): Key[] {
  return clauses.flatMap(({ kind, name }) => [kind, name]);
}

/** @internal Text stays text, since a read that copies answer needs no bytes. */
export function clauseOf(kind: Kind, name: Key): Clause {
  if (typeof name === "string" && name.isWellFormed()) {
    return { id: `${kind} ${name}`, kind, name };
  }
  const bytes = Buffer.from(toBytes(name)); // The caller may change its own.
  const text = isUtf8(bytes) ? ` ${bytes}` : `:${bytes.toString("latin1")}`;
  return { id: kind + text, kind, name: bytes };
}

/** @internal The gateway's answer to each clause, by its id. */
export type Answers = Map<string, Answer>;

/** @internal */
export function distinct(clauses: Clause[]): Clause[] {
  return [...new Map(clauses.map((clause) => [clause.id, clause])).values()];
}

function clausesOf(kind: Kind, names: Iterable<Key>): Clause[] {
  if (typeof names === "string" || Buffer.isBuffer(names)) {
    throw new TypeError("expected several keys or prefixes, such as an array, not a single one");
  }
  return [...names].map((name) => clauseOf(kind, name));
}

/** A client or a snapshot. All that one call returns is as of one instant. */
export abstract class Reader {
  /** Gives null if the key has no value. */
  async get(key: Key): Promise<Found | null> {
    return (await this.getAll([key]))[0];
  }

  async getAll(keys: Iterable<Key>): Promise<(Found | null)[]> {
    return (await this.entries(keys)).map((entry) => (entry.found ? (entry as Found) : null));
  }

  /** For a write: it also gives the version of a key that has no value. */
  async entry(key: Key): Promise<Entry> {
    return (await this.entries([key]))[0];
  }

  async entries(keys: Iterable<Key>): Promise<Entry[]> {
    const clauses = clausesOf("GET", keys);
    const found = await this.answer(clauses);
    return clauses.map(({ id }) => entryOf(found.get(id) as KeyAnswer));
  }

  /** Lists all keys under a prefix, which must hold a whole {tag}. */
  async list(prefix: Key, options?: ListOptions): Promise<Listing> {
    return (await this.listAll([prefix], options))[0];
  }

  async listAll(prefixes: Iterable<Key>, options?: ListOptions): Promise<Listing[]> {
    const clauses = clausesOf(options?.values ? "VALUES" : "LIST", prefixes);
    const found = await this.answer(clauses);
    return clauses.map(({ id }) => new Listing(found.get(id) as ListAnswer));
  }

  /** @internal */
  protected abstract answer(clauses: Clause[]): Answers | Promise<Answers>;
}
