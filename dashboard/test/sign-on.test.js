import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { after, describe, test } from "node:test";
import { promisify } from "node:util";
import { PHONE, shows, startDashboard } from "./browser.js";
import { LAUNCHER, until } from "./cluster.js";
import { KEYCLOAK, PASSWORD, startKeycloak } from "./keycloak.js";

const START = "2026-03-06T05:00:00Z";

/** @type {(page: import("playwright-core").Page, user: string) => Promise<void>} */
async function givePassword(page, user) {
  await page.locator("#username").fill(user);
  await page.locator("#password").fill(PASSWORD);
  await page.locator("#kc-login").click();
}

describe("single sign-on at Keycloak", { skip: !existsSync(KEYCLOAK) && "a long test" }, async () => {
  const { cluster, open, origins } = await startDashboard("privacy.epsilon = 1e7", START);
  const keycloak = await startKeycloak(cluster.url, { berlin: ["germany"], visitor: ["canteen"] });
  after(keycloak.stop);
  origins.add(new URL(keycloak.issuer).origin);
  const group = ["--group", "germany", "--issuer", keycloak.issuer, "--client", "hushcount"];
  await cluster.admin("token", "create", "germany", "--role", "analyst", "--where", "region=DE", ...group);
  await cluster.play(300, { track: "Heimweh", region: "DE", time: START });
  await cluster.play(400, { track: "Homesick", region: "US", time: START });
  await cluster.advanceTo("2026-03-06T05:01:00Z");

  /** @param {string} user */
  async function signIn(user) {
    const page = await open({ token: "", chart: "hourly" }, PHONE);
    await page.getByRole("button", { name: "Sign in at 127.0.0.1" }).click();
    await givePassword(page, user);
    return page;
  }

  test("a member comes back to the link that was followed, sees the group's scope, and stays signed in", async () => {
    const page = await signIn("berlin");

    await shows(page, "#ranking", "Heimweh");
    assert.doesNotMatch(await page.locator("#ranking").innerText(), /Homesick/);
    assert.match(page.url(), /\/#.*chart=hourly/);

    for (const hoursLater of [1, 2]) {
      const renewal = page.waitForResponse(/sign-on\/renew/);
      await page.clock.setSystemTime(Date.now() + hoursLater * 3_600_000);
      const { token } = await (await renewal).json();
      await page.waitForResponse((read) => read.ok() && read.request().headers().authorization === `Bearer ${token}`);
    }

    await page.getByLabel("Sign out").click();
    await page.getByRole("button", { name: "Sign in at" }).waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });

  test("somebody in no group with access is told so", async () => {
    await shows(await signIn("visitor"), "#refusal", "none of your groups has access");
  });

  test("an answer to a sign-on that this tab did not start is refused", async () => {
    const page = await open({ token: "" });
    await page.goto(`${cluster.url}/?state=theirs&code=theirs`);
    await shows(page, "#refusal", "not started in this tab");
  });

  test("hushcount login prints a token that the other commands take", async () => {
    /** @type {(words: string[], token: string) => import("node:child_process").PromiseWithChild<{stdout: string}>} */
    const run = (words, token) =>
      promisify(execFile)(LAUNCHER, words, {
        env: { ...process.env, HUSHCOUNT_URL: cluster.url, HUSHCOUNT_TOKEN: token },
      });
    const login = run(["login"], "");
    let said = "";
    login.child.stderr?.on("data", (text) => (said += text));
    await until(() => said.includes("confirm the code"));
    const page = await open({ token: "" });
    await page.goto(String(/http\S+/.exec(said)));
    await givePassword(page, "berlin");
    await page.getByRole("button", { name: "Yes" }).click();

    const { stdout } = await run(["top"], (await login).stdout);

    assert.match(stdout, /Heimweh/);
    assert.doesNotMatch(stdout, /Homesick/);
  });

  test("an open page loses its counts once its group's access is revoked", async () => {
    const page = await signIn("berlin");
    await shows(page, "#ranking", "Heimweh");

    await cluster.admin("token", "revoke", "germany");

    await page.locator("#sign-in").waitFor();
    assert.equal(await page.locator("#counts").isVisible(), false);
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });
});
