"""Named credentials, through the Python client, RESP, the batch protocol and the CLI."""

import asyncio
import json
import threading

import numpy as np
import pytest
import redis
import slotkv
from harness import wire
from harness.batch_proxy import open_batch_proxy
from harness.bulk import ArrayFiles
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import format_flags
from harness.reload import reload_node, reload_nodes

CREDENTIALS = """
[ads]
password_file = "ads"
read = ["shared/*"]
administer = ["ads/*"]
write_keys = ["ads:*"]
take_cuts = true

[trainer]
password_file = "trainer"
write = ["shared/users"]
"""
IDS = np.arange(100)
ROWS = np.ones((len(IDS), 4), "float32")
PERMISSION_DENIED_CODE = 6
SCAN_FRAME_TYPE = 5


def get_password(name):
    return f"{name} s3cr3t"


@pytest.fixture
def credentials_path(tmp_path):
    for name in ("ads", "trainer"):
        (tmp_path / name).write_text(get_password(name))
    path = tmp_path / "credentials.toml"
    path.write_text(CREDENTIALS)
    return path


@pytest.fixture
def connect_as(cluster, credentials_path, request):
    """Starts `cluster` with the tables shared/users and search/items."""
    def connect_as(name):
        client = slotkv.Client(cluster.seed, password=get_password(name), timeout=120)
        request.addfinalizer(client.close)
        return client

    cluster.programs.environment["SLOTKV_PASSWORD"] = get_password("admin")
    cluster.create(memory="128MiB", server_option=f"credentials-file={credentials_path}")
    for name in ("shared/users", "search/items"):
        connect_as("admin").create_table(name, "float32", 4).put_rows(IDS, ROWS)
    return connect_as


def list_row_keys(client, name):
    table_id = client.open_table(name).version
    prefix = bytes(0x80 | table_id >> shift & 0x7F for shift in range(35, -1, -7))
    return list(client.scan_keys(prefix))


def expect_denials(*calls, error_class=slotkv.PermissionDeniedError):
    for call in calls:
        with pytest.raises(error_class):
            call()


def test_team_manages_its_own_tables(connect_as, tmp_path):
    client = connect_as("ads")
    items = client.import_batches("ads/items", [(IDS, ROWS)])
    users = client.create_table("ads/users", "float32", 4)
    assert [table.name for table in client.list_tables()] == [
        "ads/items", "ads/users", "shared/users"]
    slotkv.dump(client, tmp_path / "full", tables=["ads/items", "ads/users"])
    cut = client.take_cut()
    client.add_rows([(items, IDS, ROWS), (users, IDS, 3 * ROWS)])
    assert sum(len(batch.ids) for batch in items.read_changes(cut)) == len(IDS)
    slotkv.dump(client, tmp_path / "increment", since=tmp_path / "full")

    staged = client.create_version("ads/items", "float32", 4)
    client.warm_version(staged)
    client.publish([staged])
    client.drop_version(items)
    with pytest.raises(slotkv.TableDroppedError):
        items.get_rows(IDS)
    slotkv.restore(client, tmp_path / "full", tmp_path / "increment")
    for table, expected in zip(client.open_tables(["ads/items", "ads/users"]), (2, 3)):
        assert (table.get_rows(IDS)[0] == expected).all()
    client.put("ads:model", "v1")
    assert list(client.scan("ads:")) == [(b"ads:model", b"v1")]


def test_client_reaches_nothing_beyond_its_patterns(connect_as, cluster):
    client, admin = connect_as("trainer"), connect_as("admin")
    key = list_row_keys(admin, "search/items")[0]
    users = client.create_table("shared/users", "float32", 4)
    users.add_rows(IDS, ROWS)
    staged = admin.create_version("shared/users", "float32", 4)
    expect_denials(
        lambda: client.open_table("search/items"),
        lambda: client.open_tables(["shared/users", "search/items"]),
        lambda: client.list_versions("search/items"),
        lambda: client.get(key),
        lambda: client.get_with_expiry(key),
        lambda: client.delete(key),
        lambda: client.put("key", "value"),
        lambda: list(client.scan()),
        lambda: list(client.scan_keys(key[:6])),
        lambda: client.take_cut(),
        lambda: client.drop_table("shared/users"),
        lambda: client.create_version("shared/users", "float32", 4),
        lambda: client.publish([client.open_table(f"shared/users@{staged.version}")]),
        lambda: connect_as("ads").open_table("shared/users").put_rows(IDS, ROWS),
    )

    async def read_with_pinned_password():
        password = f"{cluster.get_cluster_status()['cluster_id']}:{get_password('trainer')}"
        async with slotkv.AsyncClient(cluster.seed, password=password, timeout=120) as client:
            with pytest.raises(slotkv.PermissionDeniedError):
                await client.get(key)
            return await (await client.open_table("shared/users")).get_rows(IDS)

    assert (asyncio.run(read_with_pinned_password())[0] == 2).all()


def test_forwarded_commands_and_tunnels_are_authorized(connect_as, cluster):
    readable_keys = list_row_keys(connect_as("admin"), "shared/users")
    hidden_keys = list_row_keys(connect_as("admin"), "search/items")
    row = ROWS[0].tobytes()
    client = cluster.connect_to_node(username="ads", password=get_password("ads"))
    assert client.execute_command("SLOTKV GETROWS shared/users", *range(9)) == 9 * [row]
    assert client.dbsize() == 2 * len(IDS)
    pipeline = client.pipeline(transaction=False)
    for readable_key, hidden_key in zip(readable_keys, hidden_keys):
        pipeline.get(readable_key).get(readable_keys[0]).get(hidden_key).delete(readable_key)
    replies = [reply if reply == row else type(reply)
               for reply in pipeline.execute(raise_on_error=False)]
    assert replies == len(IDS) * (2 * [row] + 2 * [redis.exceptions.NoPermissionError])
    assert client.set("ads:1", "v") and list(client.scan_iter("ads:*", 2000)) == [b"ads:1"]
    expect_denials(
        client.scan, client.slowlog_get,
        lambda: client.mget(readable_keys + hidden_keys),
        lambda: client.execute_command("SLOTKV GETROWS search/items 1"),
        lambda: client.execute_command("SLOTKV HOTKEYS"),
        error_class=redis.exceptions.NoPermissionError,
    )

    password = get_password("ads").encode()
    with cluster.open_socket(0) as connection, connection.makefile("rb") as reader:
        tunnel_header = wire.FRAME_HEADER.pack(0xB6, wire.BATCH_VERSION, 0, 0, len(password), 1, 0)
        connection.sendall(tunnel_header + password + wire.encode_get_frame(hidden_keys))
        assert wire.read_error(reader)[0] == wire.ErrorCode.UNAUTHENTICATED
        connection.sendall(wire.encode_frame(wire.FrameType.HELLO, password)
                           + wire.encode_get_frame(hidden_keys))
        assert wire.read_frame(reader)[0] == wire.FrameType.HELLO_REPLY
        assert wire.read_error(reader)[0] == PERMISSION_DENIED_CODE


def test_tools_use_the_credential(connect_as, cluster, tmp_path):
    def run_as(name, *arguments, **options):
        return cluster.run_cli(*arguments, "--password-file", tmp_path / name, **options)

    tables = json.loads(run_as("ads", "table", "list", "--json").stdout)["tables"]
    assert [table["name"] for table in tables] == ["shared/users"]
    run_as("ads", "cluster", "status")
    assert b"unreachable" not in run_as("ads", "top", "--once").stdout
    run_as("ads", "dump", tmp_path / "users", "--table", "shared/users")
    for name, *arguments in [("ads", "dump", tmp_path / "all"),
                             ("ads", "dump", tmp_path / "items", "--table", "search/items"),
                             ("trainer", "dump", tmp_path / "no_cut", "--table", "shared/users"),
                             ("ads", "restore", tmp_path / "users"),
                             ("ads", "table", "drop", "shared/users")]:
        assert "Permission denied" in run_as(name, *arguments, expected_status=1).stderr
    assert "admin password" in run_as("ads", "cluster", "rebalance", expected_status=1).stderr


def test_team_imports_into_its_existing_table(connect_as, cluster, tmp_path):
    table = connect_as("ads").create_table("ads/items", "float32", 4)
    command = ["import", "--table", "ads/items", "--password-file", tmp_path / "ads",
               *ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS).flags]
    cluster.run_cli(*command)
    assert (table.get_rows(IDS)[0] == 1).all()
    table.delete_rows(IDS)
    assert "--restart" in cluster.run_cli(*command, expected_status=1).stderr


def test_denial_does_not_depend_on_the_existence_of_a_table(connect_as):
    client = connect_as("ads")
    expect_denials(lambda: client.open_tables(["search/items"]),
                   lambda: client.open_tables(["search/absent"]))
    with pytest.raises(slotkv.TableNotFoundError):
        client.open_tables(["shared/users", "ads/absent"])


def test_dump_continues_after_the_drop_of_a_replaced_version(connect_as, cluster, tmp_path):
    client = connect_as("ads")
    table = client.import_batches("ads/items", [ROWS])
    version = client.import_batches("ads/items", [2 * ROWS], new_version=True)

    lock = threading.Lock()

    def replace_version(body):
        with lock:
            if client.open_table("ads/items").version == table.version:
                client.publish([version])
                client.drop_version(table)
        return True

    with open_batch_proxy(cluster) as proxy:
        proxy.filtered_types = {SCAN_FRAME_TYPE}
        proxy.filter_write = replace_version
        cluster.programs.run_command("slotkv", "dump", tmp_path / "dump", "--table", "ads/items",
                                     "--password-file", tmp_path / "ads", "--seed", proxy.seed)
    client.drop_table("ads/items")
    slotkv.restore(client, tmp_path / "dump")
    assert (client.open_table("ads/items").get_rows(IDS)[0] == 2).all()


def test_open_connections_follow_a_reload(connect_as, cluster, credentials_path):
    users = connect_as("trainer").open_table("shared/users")
    credentials_path.write_text(CREDENTIALS.replace('"shared/users"', '"shared/[u]"'))
    assert "trainer.write: table pattern" in reload_node(cluster, 0)
    users.put_rows(IDS, ROWS)

    credentials_path.write_text(CREDENTIALS.replace("write =", "read ="))
    reload_nodes(cluster)
    expect_denials(lambda: users.put_rows(IDS, 2 * ROWS))
    assert (users.get_rows(IDS)[0] == 1).all()

    credentials_path.write_text("")
    reload_nodes(cluster)
    expect_denials(lambda: users.get_rows(IDS), error_class=slotkv.AuthenticationError)


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ("read =", "reads =", ":4: ads.reads: unknown field"),
    ('["shared/*"]', '"shared/*"', "ads.read: expected an array"),
    ('"shared/*"', "7", "ads.read: expected a string"),
    ('"shared/*"', 65 * '"a",', "ads.read: expected an array of at most 64"),
    ("ads/*", "ads/?", "ads.administer: table pattern"),
    ("ads/*", "", "ads.administer: table pattern"),
    ("ads:*", "*:ads", "ads.write_keys: key pattern"),
    ("true", '"yes"', "ads.take_cuts: expected true or false"),
    ("[ads]", "[admin]", '"admin" is reserved'),
    ("[ads]", '["a b"]', "is not a name"),
    ("[ads]", "", "expected a [NAME] line"),
    ("[trainer]", "[ads]", "credentials.toml:9:"),
    ('password_file = "ads"', "", "ads: password_file is required"),
    ('password_file = "ads"', 'password = "s3cr3t"', "ads.password: unknown field"),
    ('= "ads"', '= "absent"', "ads.password_file: cannot read"),
    ('= "ads"', '= "trainer"', "trainer.password_file must differ"),
    ("", "", "credentials_file also needs a read-write password"),
])
def test_malformed_file_is_refused(programs, credentials_path, old_text, new_text, expected_error):
    credentials_path.write_text(CREDENTIALS.replace(old_text, new_text))
    flags = format_flags(node=0, data_directory="d", etcd="127.0.0.1:1", memory="1GiB", disk="1GiB",
                         credentials_file=credentials_path)
    error = programs.get_error("slotkv-server", "--check-config", *flags)
    assert expected_error in error and "s3cr3t" not in error


@mark_known_bug("a credential has no limit for its rows")
def test_team_that_writes_until_it_is_refused_leaves_room_for_another(cluster, credentials_path):
    def put_mebibytes(credential_name, table_name, count):
        with slotkv.Client(cluster.seed, password=get_password(credential_name),
                           timeout=120) as client:
            table = client.open_table(table_name)
            for first_id in range(0, 64 * count, 64):
                table.put_rows(np.arange(64) + first_id, np.ones((64, 4096), "float32"))

    cluster.programs.environment["SLOTKV_PASSWORD"] = get_password("admin")
    cluster.create(cores=1, disk="64MiB", server_option=f"credentials-file={credentials_path}")
    with slotkv.Client(cluster.seed, password=get_password("admin"), timeout=120) as client:
        for name in ("ads/items", "shared/users"):
            client.create_table(name, "float32", 4096)
    with pytest.raises(slotkv.RequestError):
        put_mebibytes("ads", "ads/items", 64)
    with expect_known_bug(slotkv.ClusterFullError):
        put_mebibytes("trainer", "shared/users", 24)
