# The Python readers refused ordinary files

**Found by** two independent model testers, of upgrades and of connectors.

| File | Cause | Fix | Test |
|---|---|---|---|
| A Parquet column of Arrow's tensor type | An extension type has no fields, so it counted as a scalar. | Its storage is converted. A permuted tensor is refused. | `test_parquet_tensor_column` |
| IDs of shape `(n, 1)`, or rows of shape `(n,)` | Only the command accepted them. | `FileBatches` reshapes them for all formats. | `test_column_of_ids_and_vector_of_rows` |
| An empty safetensors shard with 16-byte IDs | Its rows were yielded without their IDs. | It takes the path of any other batch. | `test_empty_safetensors_shard_with_wide_ids` |
| A bfloat16 tensor in a file larger than memory | PyTorch maps the file privately, which counts as committed memory. | The byte range is read, without PyTorch. | `test_bfloat16_tensor_of_a_file_that_is_larger_than_memory` |
