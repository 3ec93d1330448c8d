/** Returns a function that calls an async task and returns its result. At most maxConcurrency tasks run at once, in the order of the calls. */
export function createLimiter(maxConcurrency) {
  const waiters = [];
  let runningCount = 0;
  return async (runTask) => {
    if (runningCount < maxConcurrency) runningCount++;
    else await new Promise((resolve) => waiters.push(resolve));
    try {
      return await runTask();
    } finally {
      if (waiters.length > 0) waiters.shift()();
      else runningCount--;
    }
  };
}
