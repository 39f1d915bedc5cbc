"""The online store, through Feast's own FeatureStore."""

import uuid
from datetime import datetime, timedelta, timezone

import feast
import pandas as pd
import pytest
from feast.types import Array, Float32, Int64, String

import slotkv
from harness.cluster import DEFAULT_SETTINGS
from harness.programs import format_flags

START_TIME = datetime(2026, 1, 1, tzinfo=timezone.utc)
FIELDS = {"clicks": Int64, "city": String, "embedding": Array(Float32)}
USER = feast.Entity(name="user", value_type=feast.ValueType.INT64)


def make_frame(users, clicks, microseconds=0):
    return pd.DataFrame([
        {"user": user, "clicks": clicks + user, "city": f"Zürich\n{user}",
         "embedding": [user, 0.5], "time": START_TIME + timedelta(microseconds=microseconds)}
        for user in users])


def make_view(directory, name, field_names=FIELDS, **source_options):
    source = feast.FileSource(name="events", path=str(directory / "events.parquet"),
                              timestamp_field="time", **source_options)
    schema = [feast.Field(name=field_name, dtype=FIELDS[field_name]) for field_name in field_names]
    return feast.FeatureView(name=name, entities=[USER], schema=schema, source=source)


def read_feature(store, feature, users):
    response = store.get_online_features([feature], [{"user": user} for user in users])
    return response.to_dict()[feature.split(":")[1]]


def create_store(directory, seed, **client_options):
    make_frame(range(2500), clicks=0).to_parquet(directory / "events.parquet")
    store = feast.FeatureStore(config=feast.RepoConfig(
        project=f"project_{uuid.uuid4().hex}", provider="local",
        registry=str(directory / "registry.db"),
        entity_key_serialization_version=3,
        online_store={"type": "slotkv.feast.SlotkvOnlineStore", "seeds": seed,
                      "client_options": {"password": "", "timeout": 120} | client_options}))
    store.apply([USER, make_view(directory, "view"), make_view(directory, "view2", ["clicks"])])
    return store


@pytest.fixture
def store(shared_cluster, tmp_path):
    return create_store(tmp_path, shared_cluster.seed)


def test_materialized_features_are_read(store):
    store.materialize(START_TIME - timedelta(days=1), START_TIME + timedelta(days=1))
    assert read_feature(store, "view:clicks", range(2501)) == [*range(2500), None]
    assert read_feature(store, "view:city", [7, -1, 7]) == ["Zürich\n7", None, "Zürich\n7"]
    assert read_feature(store, "view:embedding", [3]) == [[3, 0.5]]


def test_latest_event_time_wins_within_and_between_writes(store):
    store.write_to_online_store("view", pd.concat([make_frame([0], 20, 2), make_frame([0], 10, 1)]))
    store.write_to_online_store("view", make_frame([0, 1], 30, 1))
    assert read_feature(store, "view:clicks", [0, 1]) == [20, 31]


def test_added_feature_is_null_until_the_same_event_is_written_again(store, tmp_path):
    store.write_to_online_store("view2", make_frame([1], 0))
    store.apply([make_view(tmp_path, "view2")])
    store.refresh_registry()
    assert read_feature(store, "view2:city", [1]) == [None]
    store.write_to_online_store("view2", make_frame([1], 0))
    assert read_feature(store, "view2:city", [1]) == ["Zürich\n1"]


@pytest.mark.parametrize("other_microseconds, expected_clicks", [(1, [20, 21]), (3, [30, 31])])
def test_write_between_the_read_and_the_write_is_ordered_by_time(
        store, monkeypatch, other_microseconds, expected_clicks):
    store.write_to_online_store("view", make_frame([0], 10))
    get_many = slotkv.Client.get_many

    def get_many_and_write(client, keys):
        records = get_many(client, keys)
        monkeypatch.undo()
        store.write_to_online_store("view", make_frame([0, 1], 30, other_microseconds))
        return records

    monkeypatch.setattr(slotkv.Client, "get_many", get_many_and_write)
    store.write_to_online_store("view", make_frame([0, 1], 20, 2))
    assert read_feature(store, "view:clicks", [0, 1]) == expected_clicks


def test_deleting_a_view_deletes_only_its_keys(store, shared_cluster, tmp_path):
    store.write_to_online_store("view", make_frame(range(1500), 0))
    store.write_to_online_store("view2", make_frame(range(3), 0))
    with slotkv.Client(shared_cluster.seed, password="", timeout=120) as client:
        prefix = f"feast:{store.project}:"
        store.apply([], objects_to_delete=[make_view(tmp_path, "view")], partial=False)
        assert len(set(client.scan_keys(prefix))) == 3
        assert read_feature(store, "view2:clicks", range(3)) == [0, 1, 2]
        store.teardown()
        assert list(client.scan_keys(prefix)) == []


def test_null_creation_time_counts_as_the_event_time(store, tmp_path):
    view = make_view(tmp_path, "created", ["clicks"], created_timestamp_column="creation_time")
    store.apply([view])
    frame = make_frame([0, 1], 10).assign(creation_time=[START_TIME, pd.NaT])
    store.write_to_online_store("created", frame)
    assert read_feature(store, "created:clicks", [0, 1]) == [10, 11]


def test_tls_options_are_a_mapping(cluster, tmp_path):
    cluster.run_local("start", "--tls", *format_flags(base_port=cluster.base_port,
                                                      **DEFAULT_SETTINGS))
    store = create_store(tmp_path, cluster.seed,
                         tls={"ca_file": str(cluster.directory / "tls/ca.pem")})
    store.write_to_online_store("view", make_frame([1], 10))
    assert read_feature(store, "view:clicks", [1]) == [11]
