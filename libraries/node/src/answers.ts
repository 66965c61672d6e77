/** Text is sent as UTF-8. */
export type Key = string | Buffer;

/** Names one state of a key, with a value or without. Every write of the key ends it for good. */
export type Version = string;

/** A key's value, or null, and its version. */
export interface Entry {
  readonly value: Buffer | null;
  readonly version: Version;

  /** Whether the key has a value. Test this, since the entry itself is always true. */
  readonly found: boolean;
}

/** The entry of a key that has a value. */
export interface Found extends Entry {
  readonly value: Buffer;
  readonly found: true;
}

/** A gateway of 0.4.1 still gives a fronted key with no rows the value []. */
function hasNoRows(value: Buffer | null, version: Version): boolean {
  return value?.length === 2 && BigInt(version) >> 59n === 0b1110n;
}

/** @internal What the gateway said of a key. If it is `shared`, callers get copies of its bytes. */
export interface KeyAnswer {
  readonly value: Buffer | null;
  readonly version: Version;
  readonly shared?: true;
}

/** @internal Likewise of a prefix. It has versions and values if those were asked for. */
export interface ListAnswer {
  readonly prefix: Key;
  readonly digest: string;
  readonly keys: Buffer[];
  readonly states: KeyAnswer[] | null;
  readonly shared?: true;
  names?: string[];
}

/** @internal */
export type Answer = KeyAnswer | ListAnswer;

function keyAnswerOf(given: Buffer | null, digits: Buffer): KeyAnswer {
  const version = digits.toString();
  return { value: hasNoRows(given, version) ? null : given, version };
}

/** @internal Takes the gateway's reply to one clause. */
export function answerOf({ kind, name }: { kind: string; name: Key }, reply: unknown): Answer {
  if (kind === "GET") {
    return keyAnswerOf(...(reply as [Buffer | null, Buffer]));
  }
  const [digest, keys, versions, values] = reply as [Buffer, Buffer[], Buffer[], Buffer[] | null];
  const states = values?.map((value, i) => keyAnswerOf(value, versions[i])) ?? null;
  return { prefix: name, digest: digest.toString(), keys, states };
}

/** @internal For two answers to one clause. Any two absences are the same. */
export function isSame(one: Answer, other: Answer): boolean {
  if ("digest" in one || "digest" in other) {
    return (one as ListAnswer).digest === (other as ListAnswer).digest;
  } else if (one.value === null || other.value === null) {
    return one.value === other.value;
  }
  return one.version === other.version && one.value.equals(other.value);
}

/** @internal `found` is not enumerable, so an entry equals a plain `{ value, version }`. */
export function entryOf({ value, version, shared }: KeyAnswer): Entry {
  const entry = { value: shared && value ? Buffer.from(value) : value, version };
  return Object.defineProperty(entry, "found", { value: value !== null }) as Entry;
}

/** @internal */
export function toBytes(text: Key): Buffer {
  if (Buffer.isBuffer(text)) {
    return text;
  } else if (typeof text !== "string") {
    throw new TypeError(`expected a string or a Buffer, not ${typeof text}`);
  } else if (!text.isWellFormed()) {
    // All such halves would become one character, and different keys the same.
    throw new TypeError("the text has half of a surrogate pair");
  }
  return Buffer.from(text);
}

/** All keys under a prefix, in the order of their bytes. */
export class Listing {
  /** Stands for these keys and their versions. */
  readonly digest: string;

  readonly #answer: ListAnswer;

  /** @internal */
  constructor(answer: ListAnswer) {
    this.digest = answer.digest;
    this.#answer = answer;
  }

  get prefix(): Buffer {
    return Buffer.from(toBytes(this.#answer.prefix));
  }

  /** The keys as bytes, for those that are not UTF-8. */
  get rawKeys(): readonly Buffer[] {
    const { keys, shared } = this.#answer;
    this.#rawKeys ??= shared ? keys.map((key) => Buffer.from(key)) : keys;
    return this.#rawKeys;
  }

  #rawKeys: Buffer[] | undefined;

  /** Throws a TypeError if a key is not UTF-8. So do `names` and `entries`. */
  get keys(): string[] {
    return this.#textsFrom(0);
  }

  /** The keys without the prefix. */
  get names(): string[] {
    this.#answer.names ??= this.#textsFrom(Buffer.byteLength(this.#answer.prefix));
    return this.#answer.names.slice();
  }

  /** Each key's value and version, if the listing was read with values. */
  get entries(): Map<string, Entry> {
    const { states } = this.#answer;
    if (states === null) {
      throw new TypeError("this listing has only keys: read it with { values: true }");
    }
    return new Map(this.keys.map((key, i) => [key, entryOf(states[i])]));
  }

  #textsFrom(start: number): string[] {
    return this.#answer.keys.map((key) => UTF_8.decode(key.subarray(start)));
  }
}

const UTF_8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
