const RETRY_INTERVAL_MS = 2000;

/**
 * Returns a function of `version` that calls `load` if `version` has changed or `intervalMs` has
 * passed, and never twice at once. It passes an error to `renderError`, and tries again soon.
 */
export function createRefresher(intervalMs, load, renderError) {
  let loadedVersion;
  let dueTime = 0;
  let isLoading = false;
  return async (version) => {
    if (isLoading || (version === loadedVersion && performance.now() < dueTime)) return;
    [isLoading, loadedVersion] = [true, version];
    try {
      await load();
      dueTime = performance.now() + intervalMs;
    } catch (error) {
      dueTime = performance.now() + RETRY_INTERVAL_MS;
      renderError(error);
    } finally {
      isLoading = false;
    }
  };
}
