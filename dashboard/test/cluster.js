import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const LAUNCHER = fileURLToPath(new URL("../../bin/hushcount", import.meta.url));
const NODES = 3;
const PORTS_APART = 10;
const PATIENCE_MILLIS = 180_000;

/** @param {() => boolean | Promise<boolean>} condition */
export async function until(condition, patience = PATIENCE_MILLIS) {
  for (const deadline = Date.now() + patience; !(await condition()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `still not true: ${condition}`);
  }
}

/** @param {number} port */
const isFree = (port) =>
  new Promise((resolve) => {
    const server = createServer().once("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });

export async function findPorts() {
  for (;;) {
    // The Java tests, which run meanwhile, keep out of this range.
    const first = 23_000 + Math.floor(Math.random() * 900);
    const free = await Promise.all(Array.from({ length: NODES * PORTS_APART }, (_, offset) => isFree(first + offset)));
    if (free.every(Boolean)) return first;
  }
}

/**
 * Real nodes under `hushcount up`.
 * @param {string} settings TOML
 * @param {string} [start] of a test clock; without it, they follow the real one
 */
export async function startCluster(settings, start) {
  const dir = mkdtempSync(join(tmpdir(), "hushcount-dashboard-"));
  const settingsFile = join(dir, "settings.toml");
  const clusterDir = join(dir, "cluster");
  const env = { ...process.env, HUSHCOUNT_JAVA_OPTS: "-XX:TieredStopAtLevel=1" };
  /** @param {string[]} words */
  const launch = (...words) =>
    spawn(LAUNCHER, [...words, "--dir", clusterDir], { env, stdio: ["ignore", "pipe", "inherit"] });

  writeFileSync(settingsFile, settings);
  const clock = start ? ["--test-clock", start] : [];
  const up = launch("up", "--port", String(await findPorts()), "--config", settingsFile, ...clock);
  up.stdout.resume();
  const ended = once(up, "exit");
  process.once("exit", () => up.kill());
  await until(() => existsSync(join(clusterDir, "cluster.json")) || up.exitCode !== null);
  /** @type {{nodes: {url: string, pid: number}[], tokens: Record<"ingest" | "analyst" | "operator", string>}} */
  const { nodes, tokens } = JSON.parse(readFileSync(join(clusterDir, "cluster.json"), "utf8"));
  const url = String(nodes[0]?.url);

  /**
   * @param {keyof typeof tokens} role
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async function call(role, path, body) {
    let answer;
    await until(async () => {
      const response = await fetch(`${url}/v1/${path}`, {
        method: body ? "POST" : "GET",
        body: JSON.stringify(body),
        headers: { Authorization: `Bearer ${tokens[role]}`, "Content-Type": "application/json" },
      });
      answer = await response.json();
      assert.ok([200, 429, 503].includes(response.status), `${path}: ${JSON.stringify(answer).slice(0, 500)}`);
      return response.ok;
    });
    return answer;
  }

  let sent = 0;
  return {
    url,
    tokens,
    call,
    /**
     * Sends one event each from so many new listeners.
     * @param {number} listeners
     * @param {Record<string, string>} fields
     */
    play: (listeners, fields) =>
      call(
        "ingest",
        "events",
        Array.from({ length: listeners }, () => ({ event_id: "1", user: `u${sent++}`, ...fields })),
      ),
    /**
     * Moves the clock, and waits for the release of the minute before.
     * @param {string} now
     */
    async advanceTo(now) {
      await call("operator", "admin/clock", { now });
      const minute = new Date(Date.parse(now) - 60_000).toISOString();
      await call("analyst", `releases/stream?from=${minute}&to=${minute}`);
    },
    /** @param {string[]} words */
    async admin(...words) {
      const command = launch("admin", ...words);
      const [printed, status] = await Promise.all([text(command.stdout), once(command, "exit")]);
      assert.deepEqual(status, [0, null]);
      return printed.trim();
    },
    /** @param {string} changed TOML */
    async configure(changed) {
      writeFileSync(settingsFile, changed);
      await this.admin("config", "apply", settingsFile);
    },

    /** @param {"SIGSTOP" | "SIGCONT"} signal */
    signalOwnNode: (signal) => process.kill(Number(nodes[0]?.pid), signal),
    /** @param {"SIGSTOP" | "SIGCONT" | "SIGKILL"} signal */
    signalOtherNodes: (signal) => nodes.slice(1).forEach(({ pid }) => process.kill(pid, signal)),
    async stop() {
      up.kill();
      await ended;
      rmSync(dir, { recursive: true });
    },
  };
}
