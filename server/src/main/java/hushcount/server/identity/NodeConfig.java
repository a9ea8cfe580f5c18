package hushcount.server.identity;

import java.util.List;

/**
 * A node's {@code node.json}.
 *
 * @param seeds nodes to ask first for the controller's address
 * @param plainHttp serve HTTP and binary ingest without TLS, which is allowed on loopback only
 */
public record NodeConfig(NodeAddress self, List<NodeAddress> seeds, boolean plainHttp, Genesis genesis) {}
