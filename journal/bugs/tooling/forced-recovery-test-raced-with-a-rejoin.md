# A test ran `force-recover` before all nodes had rejoined

**Found by** a full run of CI, once: `test_forced_recovery_continues_from_the_newest_catalog` got `nodes 2 are not up but still running`.

**Cause.** The test started three nodes, and ran the command as soon as any log named the lost catalog. etcd had stalled for 4 s on the busy disk, and node 2 was marked down 28 ms after it returned. The refusal is right, and 0.4.0 has it too: a running node may have the writes. The logs do not show whether that mark was of the old process or the new one.

**Fix.** The test first waits until every node has registered and sees all as up. The command must still succeed at its first attempt, and the assertions are unchanged.
