# The cluster ID in the password

## Problem

An address can pass to another cluster, and staging and production often share a secret. A native client kept to the cluster that
it first reached, but a new one believed an outdated seed that answered alone. Only C++ had a `cluster_id` option, and Redis
clients never checked the cluster.

## What cannot be closed

Let clusters A and B accept the same secret, and let a new client have only an address and that secret. Its input is the same
whether its user means A or B, so it behaves the same in both cases, and is wrong in one. Its configuration must name the cluster.

## Options

| Option | Result |
|---|---|
| An option in every client | Needed, but Redis clients have none, and a user must know of it. |
| Require `cluster_id` with several seeds | Breaks documented programs, and does nothing for one seed or for RESP. |
| The ID as the user name of `AUTH` | The user names the role. Clients take it from a second setting, which a copied password file does not carry. |
| Accept only `CLUSTER_ID:SECRET` | Every existing client would be locked out at the upgrade. |
| Clients split such a password | The logic would exist in the node and in the client, and a client cannot know whether an existing password only resembles that form. |
| Nodes also accept `CLUSTER_ID:SECRET`, and the runbook hands out only that form | Chosen. One check serves both protocols and every client. It costs one more SHA-256 per connection. |

## Details

- The nodes' files hold the plain secret. If they held the pinned form, copying them to a second cluster would make that accept it.
- A configured password is compared first, so one that begins with 32 hexadecimal digits and a colon keeps working.
- A refusal closes the connection. On a node without passwords, a command that is pipelined behind the `AUTH` would otherwise run.
- The ID is checked before the secret. A native client then treats any foreign node as failed, instead of failing calls with
  `kUnauthenticated`. The error does not reveal the node's own ID.

## A wrong guess

The first draft compared with the ID in the slot map. A node that starts without etcd has no map, so the operator's password
would have failed for `restore-metadata`, when it is needed most. The node uses its directory's ID until it has a map. An empty
node answers `LOADING`, which the tools retry.

## A pinned password on a node

An independent model tester started a second cluster from a shell in which the runbook had exported the first one's pinned password. Nodes read the
same variable, so they took the whole text as their secret, and accepted the first cluster's clients, even with `--cluster-id`.

| Option | Result |
|---|---|
| Accept a configured password as it is, and export the secret and the ID separately in the runbook | Built first. It kept every existing password, and left the wrong answer to anyone who departs from the runbook. |
| Always check the ID | Closes it, but an existing password of that form locks out all clients, with no message on the node. |
| Remove the prefix from a configured password | Convenient, but an existing password of 32 random digits, a colon and a short suffix would silently become that suffix. |
| **Always check the ID, and refuse such a password at start-up and reload** | Chosen. It deletes the special case in `Authenticate`. The rare existing password of that form must be rotated before the upgrade. |

`--cluster-id` always adds its own prefix, so a node checks up to two.
