# A stopped local cluster could not recover from the loss of etcd's data

## Found by

An independent model tester of the changes to the control plane.

## How it showed

After `local stop` and the loss of etcd's data, `local start` timed out and stopped every process, so `restore-metadata`
had no node to connect to.

## Cause

The command tolerated stale metadata only while every slot had three voters, which restarted nodes cannot have before
the restore.

## Fix

Once a node reports stale metadata and is not registered, the command leaves the processes running and exits 1 with the
remedy. Exit 0 would claim a cluster that does not serve.

## Cost

This is the one failure after which the command does not stop what it started.

## Test

`test_stopped_local_cluster_recovers_from_the_loss_of_etcd`.
