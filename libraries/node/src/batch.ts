import { type Key, type Listing, toBytes, type Version } from "./answers.js";

/** A write names the version that it replaces. */
export interface Condition {
  readonly ifVersion: Version;
}

/** Applies whole or not at all. Its keys share one {tag}, and it names each of them once. */
export class Batch {
  /** @internal */
  readonly words: Buffer[] = [];

  put(key: Key, value: string | Buffer, { ifVersion }: Condition): this {
    return this.#add("CAS", key, ifVersion, value);
  }

  delete(key: Key, { ifVersion }: Condition): this {
    return this.#add("CAD", key, ifVersion);
  }

  /** Requires that a key which the batch does not write has this version. */
  check(key: Key, version: Version): this {
    return this.#add("IF", key, version);
  }

  checkEmpty(prefix: Key): this {
    return this.#add("IFEMPTY", prefix);
  }

  /** Requires that the prefix has just the listed keys, with the versions that they had. */
  checkUnchanged(listing: Listing): this {
    return this.#add("IFLIST", listing.prefix, listing.digest);
  }

  #add(...words: Key[]): this {
    this.words.push(...words.map(toBytes));
    return this;
  }
}
