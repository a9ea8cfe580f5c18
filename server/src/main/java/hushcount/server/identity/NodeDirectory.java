package hushcount.server.identity;

import java.nio.file.Path;

/** The layout of a node's directory. Only {@link #data} may be lost or rolled back unnoticed. */
public record NodeDirectory(Path root) {
    public Path config() {
        return root.resolve("node.json");
    }

    public Path tls() {
        return root.resolve("tls");
    }

    public Path storeCredentials() {
        return root.resolve("store-credentials");
    }

    public Path foundingPermit() {
        return root.resolve("founding-permit");
    }

    public Path witness() {
        return root.resolve("witness");
    }

    public Path roster() {
        return root.resolve("roster");
    }

    public Path knownTokens() {
        return root.resolve("known-tokens");
    }

    /** Empty, and there once the node has run. */
    public Path startMark() {
        return root.resolve("started");
    }

    public Path data() {
        return root.resolve("data");
    }
}
