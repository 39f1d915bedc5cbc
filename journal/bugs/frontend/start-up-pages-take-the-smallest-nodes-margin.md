# Start-up pages took the smallest node's margin

**Symptom.** After forwarding, the resend guard and the catalog were added, a node of 64 MiB and 2 cores exceeded `memory` by up to 0.3 MiB
in `test_maximal_mget_stays_within_memory` and `test_clients_of_a_fleet_take_no_memory_from_the_index`.

**Wrong guess.** That a new buffer lacked a budget, and that the index had to give up more. `pmap` showed instead that mapped files alone took 17.8 MiB
of the 24 MiB that cover code, stacks and the slot map. The server links about 70 libraries, most through libcurl. The dynamic linker reads their symbol tables
and relocations, their constructors run, and the kernel maps 16 pages around each fault. Few of those pages are used again.

| Option | Result |
|---|---|
| A smaller index | It is already at the least that holds the keys of a full node of an earlier release. |
| Replace libcurl | Not tried. It would save about as much, for a rewrite of the etcd client. |
| **`MADV_DONTNEED` on all read-only segments, once before serving** | Resident file pages fell from 17.8 to 12.3 MiB. The two tests' peaks fell from 63.4 to 56.1 and from 60.2 to 56.9 MiB, in one run each. |

A page that is needed again costs one minor fault, like any code that runs for the first time.
