# A replaced restore reverted puts after a change of leader

**Found by** the author of [the previous fix](superseded-restore-keeps-writing.md), by reading. It was listed as a risk without a reproduction.

**How it showed.** Four nodes. A proxy drops one write frame of a restore and pauses the process. Other deletes wrap the request table of that slot's
leader, but not of a follower, which does not hold their slot. The restore is repeated, a client overwrites every key, and the follower becomes the leader.
When the first process continued, its retry put the dump's values back, with `--restart` and with `--overwrite`.

**Cause.** The second run took the leader's "I may have forgotten this ID" for final. That answer is not logged. The follower remembered enough to
know that the ID had never been applied, so it applied it.

| Option | Assessment |
|---|---|
| Log the rejection as a new type of entry | A format change that 0.2.0 cannot read, and a write for each rejection in an overloaded slot |
| A leader rejects every retry older than its activation | Every ordinary failover would give unknown outcomes |
| Repeat the old nonce with a current timestamp | Chosen. It changes only the commands. |

**Fix.** The timestamp only bounds a search; an entry matches by its nonce. A delete with the old nonce and a current timestamp needs a short search, so the leader
logs it. Any later leader that searches for the original ID walks back over that entry, since its timestamp is not lower. It finds the nonce, or has forgotten it and
rejects the attempt. This replaces the extra retry with a new ID, which only made the present leader search for first attempts.

A resumed run must not let the next one take such a delete for the item's write. So it first saves the checkpoint with the unlogged position past the item, which makes
the next run compare the value instead. It does so only after its own comparison has passed: a refused run changes nothing, and the paused run's write then still takes effect at most once.

**Cost.** One more save of the checkpoint, and one delete per item instead of one per slot, for the batches whose IDs are forgotten.

**Tests.** `test_late_retry_is_discarded_by_a_leader_that_has_forgotten_less` and `test_rewritten_item_is_not_taken_for_done_after_a_kill` in `tests/integration/test_paused_restore.py`.

**Since 0.4.0,** [writer tokens](../../decisions/tables/writer-tokens.md) replace this fix.
