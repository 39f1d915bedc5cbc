"""The disk space of a dump that waits for its cut."""

import numpy as np
import slotkv
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until

ROW_BYTES = 64 * 1024
WRITE_COUNT = 100


@mark_known_bug("the spool keeps every write until the cut")
def test_spool_does_not_keep_overwritten_rows(client, table_name, tmp_path):
    table = client.create_table(table_name, "int8", ROW_BYTES)
    with slotkv.start_dump(client, tmp_path / "dump", tables=[table_name]) as checkpoint:
        wait_until(checkpoint.is_ready)
        for value in range(WRITE_COUNT):
            table.put_rows([1], np.full((1, ROW_BYTES), value, np.int8))
        # This descriptor outlives the removal of the file.
        with open(tmp_path / "dump.spool", "rb") as spool:
            checkpoint.take_cut()
            assert checkpoint.wait().record_count == 1
            spool_bytes = len(spool.read())
    with expect_known_bug():
        assert spool_bytes < WRITE_COUNT * ROW_BYTES / 2
