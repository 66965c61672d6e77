/** Why a call failed. Whether a write was applied is told by the error's class, never by this. */
export type Reason = "invalid" | "denied" | "conflict" | "timeout" | "unavailable";

/** Any failed read or write. */
export class RangefenceError extends Error {
  override readonly name: string = this.constructor.name;
  readonly reason: Reason;

  constructor(message?: string, options?: ErrorOptions & { reason?: Reason }) {
    super(message, options);
    this.reason = options?.reason ?? "unavailable";
  }
}

/** There is no fresh answer. Deny access, or try again. */
export class ReadError extends RangefenceError {}

/** The write is not known to have committed. */
export class WriteError extends RangefenceError {}

/** A condition did not hold, and nothing changed. Read again, and decide again. */
export class ConflictError extends WriteError {
  readonly outcome = "conflict";
}

/** The write was not applied, and never will be. */
export class RefusedError extends WriteError {
  readonly outcome = "refused";
}

/** The write may have been applied, or may still be, as long as its conditions hold. */
export class UnknownOutcomeError extends WriteError {
  readonly outcome = "unknown";
}
