import { closeSync, constants, fstatSync, openSync, readSync, statSync } from "node:fs";
import { crc32 } from "node:zlib";

const NOTICES = 8192;
const NOTICE_BYTES = 40;
const RECALLED = 1;
const EXTENDED = 2;

/** The CRC-32 of any bytes that end in their own CRC-32. */
const WHOLE = 0x2144df1c;

const scratch = Buffer.alloc(256 * NOTICE_BYTES);
const notices = Array.from({ length: 256 }, (_, i) =>
  scratch.subarray(i * NOTICE_BYTES, (i + 1) * NOTICE_BYTES),
);

/** Until when the leases of one link run, by each of the gateway's clocks. */
export interface Term {
  monotonic: number;
  wall: number;
}

/** The 64-bit number at this index. */
export function wordOf(bytes: Buffer, index: number): number {
  return bytes.readUInt32LE(8 * index) + bytes.readInt32LE(8 * index + 4) * 2 ** 32;
}

/**
 * Follows the file in which a gateway on this host publishes what becomes of its leases (U1).
 * Once it has ended, no copy under it counts.
 */
export class Board {
  readonly recalled = new Set<number>();
  readonly #terms = new Map<number, Term>();
  #file: number | null = null;
  #ended = false;
  #position: number;

  /** Throws unless this process sees the very file that the gateway writes. */
  constructor(
    readonly name: string,
    readonly start: number,
  ) {
    this.#position = start;
    this.#open();
  }

  #open(): number {
    const { name } = this;
    const path = name.split(":").slice(2).join(":");
    const isIt = ({ dev, ino }: { dev: bigint; ino: bigint }): boolean =>
      name === `${BigInt.asUintN(64, dev)}:${BigInt.asUintN(64, ino)}:${path}`;
    if (!isIt(statSync(path, { bigint: true }))) {
      throw new Error(`${path} is not the gateway's file`);
    }
    this.#file = openSync(path, constants.O_RDONLY | constants.O_NONBLOCK);
    if (!isIt(fstatSync(this.#file, { bigint: true }))) {
      this.end();
      throw new Error(`${path} is not the gateway's file`);
    }
    return this.#file;
  }

  get ended(): boolean {
    return this.#ended;
  }

  end(): void {
    this.#ended = true;
    this.close();
  }

  /** Closes the file until the next `catchUp`. */
  close(): void {
    const file = this.#file;
    this.#file = null;
    if (file !== null) {
      closeSync(file);
    }
  }

  /** Only once the recalls before this deadline have been applied (R4). */
  extend(serial: number, monotonic: number, wall: number): Term {
    const term = this.#terms.get(serial) ?? { monotonic, wall };
    if (monotonic >= term.monotonic) {
      term.monotonic = monotonic;
      term.wall = wall;
      this.#terms.set(serial, term);
    }
    return term;
  }

  /** Says whether it has applied every notice that was published before this call. */
  catchUp(): boolean {
    for (let ahead = 2; !this.#ended; ahead = notices.length) {
      const count = this.#readAhead(ahead);
      for (let i = 0; i < count; i++, this.#position++) {
        const notice = notices[i];
        if (crc32(notice) !== WHOLE) {
          return false; // Most likely it is being written.
        }
        const lead = wordOf(notice, 0) - this.#position;
        const kind = notice.readInt32LE(32);
        if (lead === -NOTICES) {
          return true;
        } else if (lead === 0 && kind === RECALLED) {
          this.recalled.add(wordOf(notice, 1));
        } else if (lead === 0 && kind === EXTENDED) {
          this.extend(wordOf(notice, 1), wordOf(notice, 2), wordOf(notice, 3));
        } else {
          this.end(); // All leases have ended, or the ring has overtaken this reader.
          return false;
        }
      }
      if (count === 0) {
        this.end();
      }
    }
    return false;
  }

  #readAhead(count: number): number {
    const offset = (this.#position % NOTICES) * NOTICE_BYTES;
    try {
      const file = this.#file ?? this.#open();
      return Math.floor(readSync(file, scratch, 0, count * NOTICE_BYTES, offset) / NOTICE_BYTES);
    } catch {
      return 0;
    }
  }
}
