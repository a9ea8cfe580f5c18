import { NO_ESTIMATES } from "./figures.js";
import { credential } from "./session.js";

const PATIENCE_MILLIS = 10_000;
/** For figures. A large label's sum can take a busy node longer than the patience for its other answers. */
const READ_MILLIS = 30_000;
const MOST_TRIES = 10;
const MOST_REMEMBERED = 40;

export const NO_ANSWER = "This node does not answer.";

/** The node's refusal, or status 0 if there was no answer. */
export class Problem extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/**
 * Options take an underscore in front, so that they never clash with the name of a key's field.
 * @param {string} path
 * @param {Record<string, string | number>} options
 * @param {Key} fields
 */
export function urlOf(path, options = {}, fields = new Map()) {
  const named = Object.entries(options).map(([name, value]) => [`_${name}`, String(value)]);
  return `v1/${path}?${new URLSearchParams([...named, ...fields])}`;
}

/** No request starts before this time, which a node's 429 sets. */
let quietUntil = 0;

/**
 * Waits out a 429 as its Retry-After asks, and asks again.
 * @param {string} url
 * @param {RequestInit} [init]
 * @param {number} millis for each try
 */
export async function request(url, init, millis = PATIENCE_MILLIS) {
  const headers = { Authorization: `Bearer ${encodeURI(await credential())}`, "Content-Type": "application/json" };
  for (let tries = 1; ; tries++) {
    if (performance.now() < quietUntil) await new Promise((wake) => setTimeout(wake, quietUntil - performance.now()));
    const response = await fetch(url, { signal: AbortSignal.timeout(millis), ...init, headers }).catch(() => {
      throw new Problem(0, NO_ANSWER);
    });
    if (response.ok) return response;
    const problem = await response.json().catch(() => ({}));
    if (response.status === 429)
      quietUntil = performance.now() + 1000 * (Number(response.headers.get("Retry-After")) || 1);
    if (response.status !== 429 || tries === MOST_TRIES)
      throw new Problem(response.status, problem.detail ?? `The request failed with status ${response.status}.`);
  }
}

/** @param {string} url */
export const readFresh = async (url) => (await request(url)).json();

/** @type {Map<string, Promise<any>>} */
const remembered = new Map();
const rowsOfListeners = new WeakSet();

let rememberedFor = "";

/** @param {string} state all that can change what a published minute reads as */
export function rememberAnswersFor(state) {
  if (state !== rememberedFor) remembered.clear();
  rememberedFor = state;
}

/**
 * Where a key counts each listener once, that count is the answer. Its estimate is of events, which is another question.
 * Only the answer tells its unit, since tracks may have stood in for a rollup.
 * @param {Response} response
 */
async function inItsUnit(response) {
  const answer = await response.json();
  if (response.headers.get("Hushcount-Counts") === "listeners")
    for (const row of Array.isArray(answer.rows) ? answer.rows : [answer])
      rowsOfListeners.add(Object.assign(row, NO_ESTIMATES));
  return answer;
}

/** @param {Row} row */
export const countsListeners = (row) => rowsOfListeners.has(row);

/**
 * Reads something published. Recent answers are used again.
 * @param {string} url must name its minute or day, never "latest"
 * @param {object} [body]
 */
export function read(url, body) {
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const id = url + (post?.body ?? "");
  const answer = remembered.get(id) ?? request(url, post, READ_MILLIS).then(inItsUnit);
  remembered.delete(id);
  remembered.set(id, answer);
  answer.catch(() => remembered.delete(id));
  [...remembered.keys()].slice(0, -MOST_REMEMBERED).forEach((old) => remembered.delete(old));
  return answer;
}

/**
 * @param {string} url
 * @param {object} [body]
 * @returns {Promise<Row[]>}
 */
export const readRows = async (url, body) => (await read(url, body)).rows;

/**
 * For reads of an earlier time, which may be before the cluster, past the retention, or on a day with other keys.
 * @param {unknown} error
 */
export function ifAbsent(error) {
  if (error instanceof Problem && [400, 404, 410].includes(error.status)) return undefined;
  throw error;
}

/**
 * Why the node will not answer a question as it was put. Any other failure is thrown again.
 * @param {unknown} error
 */
export function refusalOf(error) {
  if (error instanceof Problem && [400, 404, 410, 413].includes(error.status)) return error.message;
  throw error;
}
