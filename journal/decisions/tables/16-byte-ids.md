# Tables with 16-byte IDs

The target data set has 16-byte keys, but a table took only 64-bit IDs. Its users had to hash, and 20 billion keys then have about 11 collisions.

| Question | Options | Choice |
|---|---|---|
| Row key | Hash the ID into the 70 bits of today's key; the 16 raw bytes after the prefix; 7 bits per byte | A hash loses the ID for scans and exports, and collides with a probability of 16% at that size. Raw bytes can contain braces, which would select the slot. So each half is encoded like an integer ID, in 26 bytes. |
| C++ interface | An overload of each of 18 calls; two elements of the same span | The span. `statuses` has one element per row, so a caller that passes one element per ID gets an error. |
| Python results | `S16`, `V16` | `V16`. NumPy strips the trailing zero bytes from an element of `S16`, which would damage 1 ID in 256. |
| `GETROWS` | Raw bytes; hexadecimal | Hexadecimal. 16 raw bytes can also be a decimal number, and the IDs are checked before the table is resolved. |

I expected the nodes to need only the key size for a drop. But the cache keeps only keys of up to 16 bytes, so warming a version found no cached row.
It now tests the index entry and reads the key from flash. For the same reason, such a table pays one SipHash per access, and its scans and cleaning read cached rows from flash.

## Speed

From Python, with 300,000 random IDs, rows of 128 floats and three nodes of the test build, on a busy machine. The ranges are of three alternating runs, and every row was checked.

| IDs | Median of a get of 100 rows, us | One get of all rows, M rows/s | Import, k rows/s (one run) |
|---|---|---|---|
| `int64` array | 55 to 77 | 1.25 to 1.79 | 305 |
| `V16` array | 60 to 87 | 1.06 to 1.45 | 227 |
| List of `bytes` | 77 to 113 | 0.74 to 1.23 | |
| List of `UUID`s | 73 to 108 | 0.75 to 1.26 | |
