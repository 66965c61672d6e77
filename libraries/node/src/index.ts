export { type Entry, type Found, type Key, Listing, type Version } from "./answers.js";
export { Batch, type Condition } from "./batch.js";
export { Client, type ClientOptions } from "./client.js";
export * from "./errors.js";
export type { Redis } from "./exchange.js";
export { type ListOptions, Reader } from "./reader.js";
