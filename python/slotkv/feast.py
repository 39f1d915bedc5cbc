"""An online store for Feast, with one key per entity and feature view."""

import itertools
import struct
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime, timedelta, timezone
from typing import Any

import pandas
from feast import Entity, FeatureView, RepoConfig
from feast.infra.key_encoding_utils import serialize_entity_key
from feast.infra.online_stores.online_store import OnlineStore
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import RepeatedValue, Value
from feast.repo_config import FeastConfigBaseModel
from feast.utils import make_tzaware

from slotkv._session import TlsOptions
from slotkv.client import Client

Features = dict[str, Value]
# The entity, its features, their event time and their creation time.
Row = tuple[EntityKey, Features, datetime, datetime | None]
ReadResult = tuple[datetime | None, Features | None]

# A record is this header, the NUL-separated feature names, and a RepeatedValue. The header has the
# event and creation times in microseconds since _EPOCH, and the byte count of the names.
_HEADER = struct.Struct("<qqI")
_EPOCH = datetime.fromtimestamp(0, timezone.utc)
_MICROSECOND = timedelta(microseconds=1)
_BATCH_SIZE = 1000


def _encode_key_prefix(config: RepoConfig, view: FeatureView) -> bytes:
    return f"feast:{config.project}:{view.name}\0".encode()


def _encode_keys(
    config: RepoConfig, view: FeatureView, entity_keys: Iterable[EntityKey]
) -> list[bytes]:
    prefix = _encode_key_prefix(config, view)
    version = config.entity_key_serialization_version
    return [prefix + serialize_entity_key(entity_key, version) for entity_key in entity_keys]


def _encode_record(row: Row) -> bytes:
    entity_key, features, event_time, creation_time = row
    if pandas.isna(event_time):
        entity = " ".join(str(entity_key).split())
        raise ValueError(f"the event time is null for the entity {entity}")
    times = [(make_tzaware(time) - _EPOCH) // _MICROSECOND
             for time in (event_time, event_time if pandas.isna(creation_time) else creation_time)]
    names = "\0".join(features).encode()
    values: bytes = RepeatedValue(val=features.values()).SerializeToString()
    return _HEADER.pack(*times, len(names)) + names + values


def _decode_times(record: bytes) -> tuple[int, ...]:
    return _HEADER.unpack_from(record)[:2]


def _decode_record(record: bytes | None, requested_names: list[str] | None) -> ReadResult:
    if record is None:
        return None, None
    event_microseconds, _, name_byte_count = _HEADER.unpack_from(record)
    values_offset = _HEADER.size + name_byte_count
    names = record[_HEADER.size:values_offset].decode().split("\0")
    features = dict(zip(names, RepeatedValue.FromString(record[values_offset:]).val))
    if requested_names:
        features = {name: features[name] if name in features else Value()
                    for name in requested_names}
    return _EPOCH + event_microseconds * _MICROSECOND, features


def _write_unless_older(client: Client, records: dict[bytes, bytes]) -> None:
    """Repeats a compare-and-set until each key holds its record or one with later times."""
    while records:
        stored = dict(zip(records, client.get_many(records)))
        inserts = {key: records[key] for key, record in stored.items() if record is None}
        outdated = {key: record for key, record in stored.items()
                    if record is not None and record != records[key]
                    and _decode_times(record) <= _decode_times(records[key])}
        updates = {key: records[key] for key in outdated}
        results = [*(client.put_many(inserts, if_absent=True) or ()),
                   *(client.put_many(updates, if_equal=outdated.values()) or ())]
        records = {key: records[key] for key, is_written in zip([*inserts, *updates], results)
                   if not is_written}


class SlotkvOnlineStoreConfig(FeastConfigBaseModel):
    """The `online_store` section of feature_store.yaml."""

    type: str = "slotkv.feast.SlotkvOnlineStore"
    seeds: str
    client_options: dict[str, Any] = {}
    """Keyword arguments of Client. `tls` is a mapping of the fields of TlsOptions, or a bool."""


class SlotkvOnlineStore(OnlineStore):
    """Keeps each entity's row with the latest event time, and then the latest creation time."""

    _client: Client | None = None

    def _get_client(self, config: RepoConfig) -> Client:
        if self._client is None:
            options = dict(config.online_store.client_options)
            if isinstance(tls := options.get("tls"), dict):
                options["tls"] = TlsOptions(**tls)
            elif isinstance(tls, bool):
                options["tls"] = TlsOptions() if tls else None
            self._client = Client(config.online_store.seeds, **options)
        return self._client

    def online_write_batch(
        self,
        config: RepoConfig,
        table: FeatureView,
        data: list[Row],
        progress: Callable[[int], Any] | None,
    ) -> None:
        for offset in range(0, len(data), _BATCH_SIZE):
            rows = data[offset:offset + _BATCH_SIZE]
            keys = _encode_keys(config, table, (row[0] for row in rows))
            pairs = zip(keys, map(_encode_record, rows))
            latest_records = dict(sorted(pairs, key=lambda pair: _decode_times(pair[1])))
            _write_unless_older(self._get_client(config), latest_records)
            if progress:
                progress(len(rows))

    def online_read(
        self,
        config: RepoConfig,
        table: FeatureView,
        entity_keys: list[EntityKey],
        requested_features: list[str] | None = None,
    ) -> list[ReadResult]:
        client = self._get_client(config)
        keys = _encode_keys(config, table, entity_keys)
        return [_decode_record(record, requested_features)
                for offset in range(0, len(keys), _BATCH_SIZE)
                for record in client.get_many(keys[offset:offset + _BATCH_SIZE])]

    def update(
        self,
        config: RepoConfig,
        tables_to_delete: Sequence[FeatureView],
        tables_to_keep: Sequence[FeatureView],
        entities_to_delete: Sequence[Entity],
        entities_to_keep: Sequence[Entity],
        partial: bool,
    ) -> None:
        self.teardown(config, tables_to_delete, entities_to_delete)

    def teardown(
        self, config: RepoConfig, tables: Sequence[FeatureView], entities: Sequence[Entity]
    ) -> None:
        for view in tables:
            client = self._get_client(config)
            keys = client.scan_keys(_encode_key_prefix(config, view))
            while batch := list(itertools.islice(keys, _BATCH_SIZE)):
                client.delete_many(batch)
