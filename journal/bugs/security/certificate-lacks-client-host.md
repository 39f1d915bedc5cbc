# A reload accepted a certificate that every client refused

## Found by

An independent model tester of backups and operations, on release 0.2.0.

## How it showed

A renewed certificate named only the peers' address. The reload succeeded, and no new client could connect to any node.

## Cause

Only the host of `peer_advertise` was checked, and nothing if `peer_tls` was off.

## Fix

Start-up, reload and `--check-config` also check the host of `advertise`, unless `peer_tls_server_name` says that the
nodes share a name. Both conditions were documented already.

## Cost

A node whose clients verify a shared name must set `peer_tls_server_name`, also with `peer_tls` off.

## Test

`test_certificate_must_name_the_host_of_advertise`.
