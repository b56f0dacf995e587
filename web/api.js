// The client of the HTTP API. It follows a failover by asking the other managers directly, because
// the manager that served the page may be the one that failed.

const STATUS_TIMEOUT_MS = 1500;
const REQUEST_TIMEOUT_MS = 8000;
const COMMAND_ATTEMPT_TIMEOUT_MS = 2500;
const COMMAND_TIMEOUT_MS = 15000;
// It is committed only once the filters have started the new selection.
const CONFIGURE_TIMEOUT_MS = 20 * 60 * 1000;
const RETRY_INTERVAL_MS = 250;
const MAX_TOKEN_BYTES = 4096;
// A manager that has not committed for this long may have been replaced.
const CONFIRMED_COMMIT_AGE_S = 0.25;

let activeEpoch = 0;
let activeOrigin = location.origin;
let managerOrigins = [];

export class ApiError extends Error {
  /** `status` is the HTTP status code, or 0 without a response. */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** A header value is a string of bytes, and `fetch` throws on any other character. */
export function setToken(token) {
  const bytes = new TextEncoder().encode(token.trim()).filter((byte) => byte >= 0x20);
  sessionStorage.setItem("token", String.fromCharCode(...bytes.slice(0, MAX_TOKEN_BYTES)));
}

async function sendRequest(origin, path, timeoutMs, body) {
  const token = sessionStorage.getItem("token");
  const options = { headers: {}, redirect: "error", signal: AbortSignal.timeout(timeoutMs) };
  if (token) options.headers.Authorization = `Bearer ${token}`;
  if (body) {
    options.headers["Content-Type"] = "application/json";
    Object.assign(options, { method: "POST", body: JSON.stringify(body) });
  }
  let response, content;
  try {
    response = await fetch(origin + path, options);
    content = await response.json();
  } catch {
    throw new ApiError(0, "no active manager answers");
  }
  if (!response.ok) throw new ApiError(response.status, content.error);
  return content;
}

async function askManager(origin) {
  try {
    const path = `/v1/status?nodes=map&local=true&known_epoch=${activeEpoch}`;
    const status = await sendRequest(origin, path, STATUS_TIMEOUT_MS);
    managerOrigins = status.managers;
    if (status.active) return { origin, status };
    return { error: new ApiError(503, status.refusal || "no manager is active; check etcd") };
  } catch (error) {
    return { error };
  }
}

/** Returns the status of the active manager with the highest epoch, or throws an ApiError. */
export async function fetchStatus() {
  const answers = [await askManager(activeOrigin)];
  if (!answers[0].status || answers[0].status.commit_age_s > CONFIRMED_COMMIT_AGE_S) {
    const origins = new Set([location.origin, ...managerOrigins]);
    origins.delete(activeOrigin);
    answers.push(...await Promise.all([...origins].map(askManager)));
  }
  const [best] = answers.filter((answer) => answer.status)
    .sort((left, right) => right.status.epoch - left.status.epoch);
  if (!best) throw (answers.find((answer) => answer.error.status !== 0) ?? answers[0]).error;
  activeOrigin = best.origin;
  activeEpoch = best.status.epoch;
  return best.status;
}

export const fetchResource = (path) => sendRequest(activeOrigin, path, REQUEST_TIMEOUT_MS);

/** Repeats `command` with one request_id until a manager commits or refuses it. */
export async function submitCommand(command) {
  const [high, low] = crypto.getRandomValues(new Uint32Array(2));
  const body = { ...command, request_id: (high >>> 12) * 2 ** 32 + low + 1 };
  const deadline = performance.now() +
    (["configure", "apply"].includes(command.command) ? CONFIGURE_TIMEOUT_MS : COMMAND_TIMEOUT_MS);
  while (performance.now() < deadline) {
    try {
      // The epoch keeps a delayed attempt from taking effect after a later one was refused.
      const path = `/v1/commands?epoch=${activeEpoch}`;
      return await sendRequest(activeOrigin, path, COMMAND_ATTEMPT_TIMEOUT_MS, body);
    } catch (error) {
      if (![0, 412, 503].includes(error.status)) throw error;
    }
    await sleep(RETRY_INTERVAL_MS);
  }
  throw new ApiError(0, "no manager confirmed it; it may still take effect");
}
