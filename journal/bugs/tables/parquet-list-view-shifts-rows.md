# `read_parquet` shifted the rows of a `list_view` column

**Found by** an independent model tester of connectors. 63 lists of 64 elements and one of 128 became 64 rows of 65, and a valid file whose last batch had one row was refused.

**Cause.** The lengths were the differences of the offsets. A list has one more offset than rows, but a view has as many, and separate sizes.

**Fix.** A view's lengths are its sizes. `pyarrow.compute.list_value_length` would cover both, but the minimal builds of pyarrow can lack the compute kernels.

**Test.** `test_every_list_view_has_its_length_checked`.
