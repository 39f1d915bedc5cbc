# Nodes never learned of a replaced etcd member

**Found by** an independent model tester of the operator's tools. After two members had been replaced at new addresses, as documented, the nodes knew one live
endpoint. `status` showed no risk, and the loss of that machine stopped 4,096 slots although etcd had its quorum.

**Cause.** The steps omitted the nodes' `etcd` setting, and the check of the topology looked only at the members.

**Fix.** The steps include the setting. A node whose endpoints name only one of the members' hosts reports a risk, which raises `SlotkvEtcdNotRedundant`. Following the
members' client URLs was the alternative, but it would bypass a proxy, and use addresses that a firewall or a certificate does not cover.

The same tester found that the commands for etcd's users lacked `user add root`.

**Test.** `EtcdTopologyTest.EndpointsThatNameOneMemberAreARisk`.
