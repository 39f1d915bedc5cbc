# A `chmod` made an interrupted import start again

**Found by** an independent model tester of the bulk commands. After a kill and a `chmod` of the input, the repeated import said that the files had changed, and wrote every row again, over newer puts.

**Cause.** The checkpoint identifies the input by its change time, and the manual listed only modifications.

**Decision.** The manual now names these cases, and the behavior stays. The modification time can be set back, so a resumption by it could silently mix two inputs, and a checksum would read a terabyte once more.
