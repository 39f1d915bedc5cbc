# A failed start made its settings permanent

**Found by** independent model testers of the storage engine and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a full index, a start with more `cores` and a larger `disk` failed, and so did the former settings | The larger layout was stored before recovery | It is stored afterwards | `PartitionTest.FailedStartDoesNotStoreARaisedDiskLimit` |
| A refused first start fixed the partition count, and a later `partitions` was ignored silently | `identity.json` is written first | The setting applies until a layout exists, and gets a warning afterwards | `PartitionCountIsFixedOnlyOnceALayoutExists` |
| `--check-config` accepted a smaller `disk` | It never read the directory | It reads the layout, without the lock | `test_check_config_refuses_a_smaller_disk` |

Only moving the write would have been unsafe. One partition can grow while another still recovers, and a manifest with more segments than
the layout counts as damage. No file therefore grows until the layout is stored.

More cores still take their memory from the index. A node whose keys then do not fit refuses to start, names the setting, and starts
with the former one. There is no cost.
