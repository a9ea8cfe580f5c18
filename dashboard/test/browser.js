import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

export const PHONE = { viewport: { width: 360, height: 740 } };

/**
 * A cluster and a browser for one file's tests. Any script error, breach of the content policy or request to an origin
 * that is not among `origins` fails the test.
 * @param {string} settings TOML
 * @param {string} [start] of a test clock
 */
export async function startDashboard(settings, start) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? assert.fail("Set CHROMIUM to the browser's path."),
    chromiumSandbox: process.getuid?.() !== 0,
  });
  const cluster = await startCluster(settings, start);
  /** @type {string[]} */
  const complaints = [];
  const origins = new Set([cluster.url]);
  after(() => Promise.all([browser.close(), cluster.stop()]));
  afterEach(async () => {
    const pages = browser.contexts().flatMap((context) => context.pages());
    await Promise.all(pages.map((page) => page.unrouteAll({ behavior: "ignoreErrors" })));
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(complaints.splice(0), []);
  });

  /**
   * @param {Record<string, string>} address
   * @param {import("playwright-core").BrowserContextOptions} [device]
   */
  async function open(address, device) {
    const page = await browser.newPage({ timezoneId: "Pacific/Chatham", ...device });
    page.setDefaultTimeout(30_000);
    page.on("pageerror", (error) => complaints.push(error.message));
    page.on("console", (line) => {
      const atProvider = [...origins].slice(1).includes(new URL(page.url()).origin);
      if (!atProvider && !line.text().startsWith("Failed to load resource")) complaints.push(line.text());
    });
    page.on("request", (request) => origins.has(new URL(request.url()).origin) || complaints.push(request.url()));
    await page.goto(`${cluster.url}/#${new URLSearchParams({ token: cluster.tokens.analyst, ...address })}`);
    return page;
  }
  return { cluster, open, origins };
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
export const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @type {(page: Page, name: string) => Promise<void>} */
export const follow = (page, name) => page.getByRole("link", { name, exact: true }).click();

/**
 * Types key by key, from a field's start.
 * @type {(page: Page, label: string, text: string, delay?: number) => Promise<void>}
 */
export async function typeOver(page, label, text, delay = 0) {
  await page.getByLabel(label).blur();
  await page.getByLabel(label).focus();
  await page.keyboard.type(text, { delay });
}

/** @type {(page: Page, label: string) => Promise<void>} */
export async function startDownload(page, label) {
  if (!(await page.getByLabel(label).isVisible())) await page.getByText("Download", { exact: true }).click();
  await page.getByLabel(label).click();
}

/** @type {(page: Page, label: string) => Promise<{name: string, lines: string[]}>} */
export async function download(page, label) {
  const [file] = await Promise.all([page.waitForEvent("download"), startDownload(page, label)]);
  return {
    name: file.suggestedFilename(),
    lines: readFileSync(await file.path(), "utf8")
      .trim()
      .split("\n"),
  };
}

/**
 * Holds some requests back until the function that it returns is called.
 * @param {Page} page
 * @param {RegExp} urls
 */
export async function holdBack(page, urls) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(undefined)));
  await page.route(urls, (route) => released.then(() => route.continue()));
  return release;
}

/**
 * Changes the text of some answers on their way.
 * @param {Page} page
 * @param {RegExp} urls
 * @param {(body: string, request: import("playwright-core").Request) => string} change
 */
export const alter = (page, urls, change) =>
  page.route(urls, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: change(await response.text(), route.request()) });
  });

/** @param {string} body */
export const saturated = (body) =>
  body.replaceAll(/(saturated":)false/g, "$1true").replaceAll(/(estimate_high":)-?\d+/g, "$1null");

/** @param {number} value */
export const spelt = (value) => value.toLocaleString("en");
