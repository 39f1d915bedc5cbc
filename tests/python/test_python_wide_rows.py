"""Updates of the largest rows, whose operands exceed the limit of a value."""

import numpy as np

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
