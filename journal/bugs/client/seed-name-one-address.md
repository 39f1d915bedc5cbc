# A seed name was tried only at its first address

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

A client could not start while the node at the first address of its seed's name was paused.

## Cause

The next address was tried only after a connect error. A handshake timeout began a new connection, at the first address
again.

## Fix

Each connection to a name starts at the next address. Advancing only after silence would miss a first address whose node
has no map or is of another cluster.

## Cost

None.

## Test

`test_seed_name_is_tried_at_its_other_addresses`.
