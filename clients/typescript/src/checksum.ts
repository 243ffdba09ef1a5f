import { createXXHash3, type IHasher } from 'hash-wasm';

let hasherPromise: Promise<IHasher> | undefined;

/** Computes reply checksums. Its methods are synchronous, so all clients share one WebAssembly instance. */
export class ReplyHasher {
  readonly #hasher: IHasher;
  readonly #input = Buffer.alloc(32);

  private constructor(hasher: IHasher) {
    this.#hasher = hasher;
  }

  /** Compiles the hash function on the first call. */
  static async create(): Promise<ReplyHasher> {
    return new ReplyHasher(await (hasherPromise ??= createXXHash3()));
  }

  /** Returns the 64-bit XXH3 hash of bytes. */
  computeHash(bytes: Uint8Array): bigint {
    return BigInt(`0x${this.#hasher.init().update(bytes).digest('hex')}`);
  }

  /** Returns the checksum that binds results to one request of one session. */
  computeChecksum(session: bigint, sequence: number, events: Uint8Array, results: Uint8Array): bigint {
    this.#input.writeBigUInt64LE(session, 0);
    this.#input.writeBigUInt64LE(BigInt(sequence), 8);
    this.#input.writeBigUInt64LE(this.computeHash(events), 16);
    this.#input.writeBigUInt64LE(this.computeHash(results), 24);
    return this.computeHash(this.#input);
  }
}
