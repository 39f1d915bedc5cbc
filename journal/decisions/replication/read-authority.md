# One owner for the decision to answer a read

## The problem

Seven rules decide whether a replica may answer: the lease, the client's clock, the confirmation, the handover, the joint quorum, the
follower's grant and the leaderless grant. `ReadGate`, `ReadValidator` and two functions of `ReadPath` each combined some. `ScanPath` and the
replication tests combined them again, and the tests checked overdue entries after the lease instead of before the lookup. Only a comment required that order.

## Options

| Option | Result |
|---|---|
| Grow `ReadValidator` | It sends messages and belongs to the frontend, so the replication tests would have kept their own copy of the rules. |
| Grow `ReadGate` | It is shared by all cores, but confirmations and the oldest append time belong to one. |
| A class per core, without I/O or a clock (chosen) | Gets, scans and the tests call the same two methods. |

`ReadAuthority::BeginRead()` returns a ticket with the route and the result of the overdue check, and `ValidateRead()` needs that ticket.
`ConfirmationRequester` keeps only the sending. The client's clock enters as the read's `ReadTime`.

A first attempt and a repeated one still differ at a follower: only a read that can wait records the entry that it awaits. That is one optional argument now, not a second function.

## Cost

490 lines were added and 400 removed. Each key of a stage has one more comparison, and a ticket of 16 bytes instead of a route of 8. I did not time that
by itself. The simulator still catches the 24 planted bugs of leases, grants and leaderless reads that I ran.
