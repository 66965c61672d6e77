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

/** A gateway of 0.4.1 still gives a fronted key with no rows the value []. */
function hasNoRows(value: Buffer | null, version: Version): boolean {
  return value?.length === 2 && BigInt(version) >> 59n === 0b1110n;
}

/** @internal `found` is not enumerable, so an entry equals a plain `{ value, version }`. */
export function entryOf(given: Buffer | null, digits: Buffer): Entry {
  const version = digits.toString();
  const value = hasNoRows(given, version) ? null : given;
  const found = value !== null;
  return Object.defineProperty({ value, version, found }, "found", { enumerable: false });
}

/** @internal The digest, the keys, and their versions and values if those were asked for. */
export type ListReply = [Buffer, Buffer[], Buffer[] | null, Buffer[] | null];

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
  readonly prefix: Buffer;

  /** Stands for these keys and their versions. */
  readonly digest: string;

  /** The keys as bytes, for those that are not UTF-8. */
  readonly rawKeys: readonly Buffer[];

  readonly #reply: ListReply;

  /** @internal */
  constructor(prefix: Buffer, reply: ListReply) {
    this.prefix = prefix;
    this.digest = reply[0].toString();
    this.rawKeys = reply[1];
    this.#reply = reply;
  }

  /** Throws a TypeError if a key is not UTF-8. So do `names` and `entries`. */
  get keys(): string[] {
    return this.#textsFrom(0);
  }

  /** The keys without the prefix. */
  get names(): string[] {
    return this.#textsFrom(this.prefix.length);
  }

  /** Each key's value and version, if the listing was read with values. */
  get entries(): Map<string, Entry> {
    const [, , versions, values] = this.#reply;
    if (versions === null || values === null) {
      throw new TypeError("this listing has only keys: read it with { values: true }");
    }
    return new Map(
      this.keys.map((key, i) => [key, entryOf(values[i], versions[i])]),
    );
  }

  #textsFrom(start: number): string[] {
    return this.rawKeys.map((key) => UTF_8.decode(key.subarray(start)));
  }
}

const UTF_8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
