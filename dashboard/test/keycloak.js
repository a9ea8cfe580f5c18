import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { findPorts, until } from "./cluster.js";

/** Maven fetches it for the long tests. */
export const KEYCLOAK = fileURLToPath(new URL("../../cli/target/keycloak.tar.gz", import.meta.url));
export const PASSWORD = "correct horse";
/** Its first start builds the server. */
const START_MILLIS = 900_000;

/**
 * A real provider on loopback, with a client that is set up as docs/guides/access.md says.
 * @param {string} dashboard its address
 * @param {Record<string, string[]>} groupsByUser
 */
export async function startKeycloak(dashboard, groupsByUser) {
  const home = mkdtempSync(join(tmpdir(), "hushcount-keycloak-"));
  execFileSync("tar", ["-xzf", KEYCLOAK, "-C", home, "--strip-components", "1"]);
  const groupsInIdToken = { "claim.name": "groups", "full.path": "false", "id.token.claim": "true" };
  const realm = {
    realm: "test",
    enabled: true,
    accessTokenLifespan: 1800,
    revokeRefreshToken: true,
    groups: [...new Set(Object.values(groupsByUser).flat())].map((name) => ({ name })),
    users: Object.entries(groupsByUser).map(([username, groups]) => ({
      username,
      groups,
      enabled: true,
      firstName: username,
      lastName: username,
      email: `${username}@example.invalid`,
      credentials: [{ type: "password", value: PASSWORD }],
    })),
    clients: [
      {
        clientId: "hushcount",
        publicClient: true,
        redirectUris: [`${dashboard}/`],
        attributes: { "pkce.code.challenge.method": "S256", "oauth2.device.authorization.grant.enabled": "true" },
        protocolMappers: [
          {
            name: "groups",
            protocol: "openid-connect",
            protocolMapper: "oidc-group-membership-mapper",
            config: groupsInIdToken,
          },
        ],
      },
    ],
  };
  mkdirSync(join(home, "data/import"), { recursive: true });
  writeFileSync(join(home, "data/import/test-realm.json"), JSON.stringify(realm));

  const port = await findPorts();
  const options = ["--import-realm", "--http-host=127.0.0.1", `--http-port=${port}`, "--log-level=error"];
  // It would otherwise ask this machine's system bus for a directory of users.
  const alone = "--spi-storage--sssd--enabled=false";
  const server = spawn(join(home, "bin/kc.sh"), ["start-dev", ...options, alone], { stdio: ["ignore", 2, 2] });
  const ended = once(server, "exit");
  process.once("exit", () => server.kill());
  const issuer = `http://127.0.0.1:${port}/realms/test`;
  await until(async () => {
    assert.equal(server.exitCode, null);
    return Boolean((await fetch(issuer).catch(() => undefined))?.ok);
  }, START_MILLIS);
  return {
    issuer,
    async stop() {
      server.kill();
      await ended;
      rmSync(home, { recursive: true });
    },
  };
}
