"""Updates of the largest rows, whose operands exceed the limit of a value."""

import numpy as np
import pytest

import slotkv


def test_largest_half_precision_rows_accept_updates(client, table_name):
    dimension = 2**19
    table = client.create_table(table_name, "float16", dimension, optimizer=slotkv.Sgd())
    ids = np.arange(8)
    operands = np.ones((len(ids), dimension), np.float32)
    table.add_rows(ids, operands)
    table.apply_gradients(ids, operands, 0.5)
    assert (table.get_rows(ids)[0] == 0.5).all()
    client.drop_table(table)


def test_largest_row_with_a_rowwise_accumulator_accepts_gradients(client, table_name):
    dimension = 2**19 - 2
    optimizer = slotkv.RowwiseAdagrad()
    with pytest.raises(ValueError, match="optimizer's state"):
        client.create_table(table_name, "float16", dimension + 1, optimizer=optimizer)
    table = client.create_table(table_name, "float16", dimension, optimizer=optimizer)
    ids = np.arange(8)
    # The accumulator becomes 9 and then 25.
    for gradient, learning_rate in ((3, 1), (4, 1.25)):
        table.apply_gradients(ids, np.full((len(ids), dimension), gradient, np.float32),
                              learning_rate)
    np.testing.assert_allclose(table.get_rows(ids)[0], -2, rtol=0.01)
    client.drop_table(table)
