import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";

const current = new AsyncLocalStorage<Run | undefined>();
const discarded = new Set<Run | undefined>();
let stopWatching = (): void => {};

/** For work that may outlive the run that asks for it, such as a pool's new connection. */
export function outsideAnyRun<T>(work: () => T): T {
  return current.run(undefined, work);
}

/** Node exits if a promise rejects while nobody awaits it yet. After this it does not. */
export function mayGoUnheard<T>(call: Promise<T>): Promise<T> {
  call.catch(() => {});
  return call;
}

function onSettled(promise: Promise<unknown>): void {
  if (discarded.has(current.getStore())) {
    outsideAnyRun(() => queueMicrotask(() => void mayGoUnheard(promise)));
  }
}

/** One run of a snapshot's function, with all the promises that the function makes. */
export class Run {
  enter<T>(work: () => T): T {
    return current.run(this, work);
  }

  /**
   * Nobody wants its outcome, so its promises may go unheard. That lasts only for `millis`, since
   * it takes a hook that sees every promise of the process.
   */
  discard(millis: number): void {
    if (discarded.size === 0) {
      stopWatching = promiseHooks.onSettled(onSettled) as () => void;
    }
    discarded.add(this);
    setTimeout(() => {
      discarded.delete(this);
      if (discarded.size === 0) {
        stopWatching();
      }
    }, millis).unref();
  }
}
