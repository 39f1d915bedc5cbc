"""Passwords and TLS."""

import asyncio
import pickle

import pytest
import slotkv
from harness.cluster import DEFAULT_SETTINGS
from harness.programs import format_flags


def test_passwords_and_tls(cluster, tmp_path, monkeypatch):
    password_file = tmp_path / "read-only-password"
    password_file.write_text("ranker 5521\n")
    cluster.programs.environment["SLOTKV_PASSWORD"] = "trainer 8830"
    cluster.run_local("start", "--tls", *format_flags(
        base_port=cluster.base_port, server_option=f"read-only-password-file={password_file}",
        **DEFAULT_SETTINGS,
    ))
    tls = slotkv.TlsOptions(ca_file=cluster.directory / "tls/ca.pem")

    monkeypatch.setenv("SLOTKV_PASSWORD", "trainer 8830")
    with slotkv.Client(cluster.seed, tls=tls) as trainer:
        trainer.create_table("rows", "i4", 1).put_rows([1], [[10]])
        pickled_trainer = pickle.dumps(trainer)
    assert b"trainer 8830" not in pickled_trainer
    with pickle.loads(pickled_trainer) as trainer:
        trainer.put("key", b"value")
    with slotkv.Client(cluster.seed, tls=tls, password_file=password_file) as ranker:
        pickled_table = pickle.dumps(ranker.open_table("rows"))
        assert b"ranker 5521" not in pickled_table
        table = pickle.loads(pickled_table)
        assert table.get_rows(1)[0] == 10
        with pytest.raises(slotkv.PermissionDeniedError):
            table.put_rows([1], [[20]])
    async_ranker = slotkv.AsyncClient(cluster.seed, tls=tls, password="ranker 5521")
    assert asyncio.run(async_ranker.get("absent")) is None

    for options, cause in [({"tls": tls, "password": "other 4410"}, "password"),
                           ({"tls": slotkv.TlsOptions()}, "certificate"), ({}, "TLS")]:
        with pytest.raises(slotkv.ConnectError, match=cause) as raised:
            slotkv.Client(cluster.seed, timeout=2, **options)
        assert "4410" not in str(raised.value) and "8830" not in str(raised.value)
