# Keys expired early after a pause during an upgrade (open)

**Found by** an independent model tester of the clock fixes, once.

**Symptom.** Of 20 nodes in three racks, three or four were upgraded. One of those paused for 3 s with stopped clocks. Its `PTTL` was then 3 s too high, and three reads missed
acknowledged keys that had over 2 s left.

**Cause.** Unknown. The symptom fits a leader that had not noticed its pause. Ten more pauses, half of them at `654ad4f` and half at `07b3d07`, gave no wrong answer. So it is also unknown whether it is a regression.

**No fix and no test.**
