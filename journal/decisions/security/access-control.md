# Roles, rotation and unauthenticated connections

## Problem

One password gave every ranking server the right to write and to drain nodes, and changing it or the
peer secret needed all processes to change at once. Reading the code also showed that connections
which had not authenticated counted against `max_connections` and the memory budget like any other,
so a stranger could lock out or pause real clients. One of them could hold a whole 128 KiB read.

The peer handshake was already mutual: both proofs cover a role byte and both nonces, and tests
refuse a replay, a reflection and an acceptor without the secret.

## Roles

| Option | Result |
|---|---|
| Users and ACL rules, as in Redis | Needs a user field in the native hello, and a rule language for three kinds of client. |
| **The password selects the role** | No wire change, so released clients can use any role. Equal passwords for two roles are refused. |

A command's row has no default permission: a `static_assert` refuses a table with a row that lacks
one. A native frame type that `GetRequiredRole()` does not list needs the admin role.

The node compares SHA-256 digests with every entry, so the time shows neither a length nor which
entry matched. A connection keeps the digest, which lets a reload recompute its role.

## Rotation

| Question | Choice | Why not the alternative |
|---|---|---|
| Where is the second secret? | A second line of the same file | A key per role would need a configuration change for each step. Any number of lines would turn a comment into a password, so there are two at most, and neither may then start with `#`. |
| When are files read? | At SIGHUP | Polling can read a half-written file, and would then revoke the real password. |
| What happens to connections with a removed secret? | They are closed after their replies | Redis keeps them, so removing a leaked password would not end its use. |

The first version of the reload checked the new secrets against the addresses in the new file. A file
that named loopback and no password would have opened a node that still listened on its old address.
The check now uses the running addresses.

## Unauthenticated connections

| Option | Result |
|---|---|
| A separate small limit, closing the oldest | Breaks a client that opens hundreds of connections before it sends the first `AUTH`. |
| A separate large limit | Doubles the descriptors and the idle memory that a node must reserve. |
| **One limit; at it, a new connection replaces the oldest unauthenticated one** | Only authenticated clients can fill a node. |

Buffers are limited separately, to an eighth of the budget, because an idle connection is cheap and a
real `AUTH` arrives whole and needs no buffer. A flood can still delay new clients, by using the
handshake threads or by replacing them when the node is nearly full. It does not affect open ones.

## etcd's users

The gateway of etcd 3.4 takes a token from `/v3/auth/authenticate`, which runs bcrypt. A call first
goes out with the token that it has, or none, and authenticates only if etcd refuses it. So the longer
timeout applies only to a member that has just answered, and nodes can get their user before
authentication is enabled.
