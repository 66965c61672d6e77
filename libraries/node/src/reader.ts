import { type Entry, entryOf, type Key, Listing, type ListReply, toBytes } from "./answers.js";

export interface ListOptions {
  /** Whether to read the keys' values and versions too. */
  readonly values?: boolean;
}

/** @internal One thing to read. Equal clauses have the same id. */
export interface Clause {
  readonly id: string;
  readonly words: [string, Buffer];
}

/** @internal The gateway's answer to each clause, by its id. */
export type Answers = Map<string, unknown>;

/** @internal */
export function distinct(clauses: Clause[]): Clause[] {
  return [...new Map(clauses.map((clause) => [clause.id, clause])).values()];
}

function clausesOf(kind: string, names: Iterable<Key>): Clause[] {
  if (typeof names === "string" || Buffer.isBuffer(names)) {
    throw new TypeError("expected several keys or prefixes, such as an array, not a single one");
  }
  return [...names]
    .map(toBytes)
    .map((name) => ({ id: `${kind} ${name.toString("latin1")}`, words: [kind, name] }));
}

/** A client or a snapshot. All that one call returns is as of one instant. */
export abstract class Reader {
  async get(key: Key): Promise<Entry> {
    return (await this.getAll([key]))[0];
  }

  async getAll(keys: Iterable<Key>): Promise<Entry[]> {
    const clauses = clausesOf("GET", keys);
    const found = await this.answer(clauses);
    return clauses.map(({ id }) => {
      const [value, version] = found.get(id) as [Buffer | null, Buffer];
      return entryOf(value, version);
    });
  }

  /** Lists all keys under a prefix, which must hold a whole {tag}. */
  async list(prefix: Key, options?: ListOptions): Promise<Listing> {
    return (await this.listAll([prefix], options))[0];
  }

  async listAll(prefixes: Iterable<Key>, options?: ListOptions): Promise<Listing[]> {
    const clauses = clausesOf(options?.values ? "VALUES" : "LIST", prefixes);
    const found = await this.answer(clauses);
    return clauses.map(({ id, words }) => new Listing(words[1], found.get(id) as ListReply));
  }

  /** @internal */
  protected abstract answer(clauses: Clause[]): Promise<Answers>;
}
