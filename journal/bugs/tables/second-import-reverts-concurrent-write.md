# The repetition of a finished import reverted a concurrent write

**Found by** an independent model tester of the fix in [repetition-of-a-finished-run.md](repetition-of-a-finished-run.md).

**Symptom.** A finished import was repeated, and a client wrote a row while the repetition ran. The repetition reverted that write and exited with 0.

**Cause.** The repetition compared the table with its input once. If all rows were equal, it started an ordinary import, whose writes are unconditional.

**Fix.** After that comparison, each row is written on the condition that the stored value equals it. Such a write changes no value, so the run needs no job and no
checkpoint, and an interruption leaves the receipt in force. If the condition fails for the last row of an ID, the run fails and names `--restart` and `--resume`.
The condition also covers rows that expire meanwhile.

**Rejected.** Writing nothing after the comparison would not renew a time to live, and a deliberate second import would succeed without a write. A refusal of every second
import would break programs that can lose nothing. A conditional mode in the checkpoint would skip rows of batches that differ after the sent ones.

**Failed attempt.** The first version sent every row, but a client refuses a batch that repeats the key of a conditional item. Each batch now has only the last row of an ID.
A test also disproved the assumption that the condition includes optimizer state: the nodes omit it from the comparison.

**Not covered.** An update that changes only a row's optimizer state, and none of its elements, is not detected. The second import resets that state, as any import does.

**Cost.** The second import sends each row twice, as value and as expected value, and starts from the beginning after an interruption. A refused one may have renewed some expiry times.

**It still reset a time to live,** as a model's reading of that fix showed. On a table with a time to live, a client put an equal row with a shorter or longer one, and the second import replaced that. No row shows who has chosen its expiry time, so such a table now refuses the second import, and names `--restart` and `--resume`. A script that renews rows with an unchanged file must pass `--restart`. The test is `test_second_import_keeps_the_time_to_live_of_a_writer`.

I considered recording the first import's start and end, and renewing only rows that expire one time to live after that interval. A writer's choice can fall into it too, and the condition of a write cannot express it. Never shortening an expiry time would still keep a row that a writer wanted gone.

**Tests.** `test_repetition_keeps_a_write_that_follows_its_comparison` and `test_second_import_*` in `tests/python/test_python_repeated_imports.py`.
