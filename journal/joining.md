# Identical nodes, the chart, and one way out

**The problem.** A trial of 3.0.0 found that each node needed a folder of its own, signed with `ca.key`, which no orchestrator can make. It also counted eight orders for disasters, among which an operator had to choose at the worst moment. The options below were weighed on paper.

## Who signs a new node's certificate

| Option | Judgement |
|---|---|
| `ca.key` in the secret | It opens every backup, and cannot be replaced. |
| The controller signs, and the secret is a token | Every node that ever held the controller keeps the signing key, and the first nodes have nobody to ask. |
| Certificates signed ahead | They need the hosts' names in advance. |
| **An authority below the cluster's, in the secret** | Chosen. It needs no running cluster, renews certificates unattended, and is retired by one date in the roster. |

Pinning each member's key in the roster would let a secret be retired before its successor has been handed out. It was left out for its state, and `--now` covers the emergency.

## An empty volume at a member's address

A new id was the first plan. But callers check a server's host and not its id, so calls for the old id would reach the new node, and its witness and salt keeper would count twice. So the node takes the old id, and the restart gate treats it as the emptied disk that it is.

## The chart

- A pod cannot read its machine's zone without rights to the API, so each zone has a StatefulSet. They would roll at the same time, so they update only on deletion.
- A pod's `preStop` cannot tell a restart from a scale-down. So a Helm hook drains, before any pod goes.
- A drained node does not exit by itself. It would be restarted before the scale-down, and join again.

## `admin recover`

The controller names the kind of trouble, so no command reads English sentences. There is no `--yes`: most kinds have two ways out, and only the operator knows which is true. An order is confirmed by its name.
