"""slotkv-server's configuration file and flags. --check-config opens no socket."""

import re

import pytest

from harness.programs import REPOSITORY

VALID_CONFIG = """\
node = 7
data_directory = "data"
etcd = ["127.0.0.1:2379", "http://localhost:2379"]
memory = "512MiB"
disk = "1.5 GB"
cores = 3
"""
EXPECTED_SUMMARY = (
    b"Node 7: 3 cores, 536870912 bytes of memory, 1500000000 bytes of disk, "
    b"clients on 127.0.0.1:7000\n"
)


@pytest.fixture
def check_config(programs, tmp_path):
    def run_check(*flags, text=VALID_CONFIG, encoding="utf-8", **options):
        config_path = tmp_path / "node.toml"
        config_path.write_bytes(text.encode(encoding))
        return programs.run_command(
            "slotkv-server", "--check-config", "--config", config_path, *flags, **options
        )

    return run_check


@pytest.mark.parametrize(
    "text, encoding",
    [
        pytest.param(VALID_CONFIG, "utf-8", id="clean"),
        pytest.param(VALID_CONFIG.replace("\n", "\r\n"), "utf-8-sig", id="bom_and_crlf"),
        pytest.param(VALID_CONFIG.rstrip(), "utf-8", id="no_final_newline"),
        pytest.param(VALID_CONFIG.replace("data_directory", "data-directory"), "utf-8",
                     id="key_spelled_as_flag"),
    ],
)
def test_valid_file_is_accepted(check_config, text, encoding):
    assert check_config(text=text, encoding=encoding).stdout == EXPECTED_SUMMARY


def test_flag_overrides_file(check_config):
    assert b" 1073741824 bytes of memory" in check_config("--memory", "1gib").stdout


@pytest.mark.parametrize(
    "line, expected_error",
    [
        ("memroy = 5", 'node.toml:7: unknown key "memroy"'),
        ("[server]", 'node.toml:7: unknown key "server"'),
        ("rack = ", "node.toml:7:"),
        ("rack = true", "node.toml:7: rack: the value must be"),
        ('rack = ""', "node.toml:7: rack: the value is empty"),
        ('data-directory = "other"', "data_directory: the key is set twice"),
        ("repair_delay = 300", 'node.toml:7: repair_delay: "300" is not a duration'),
    ],
)
def test_invalid_line_is_located(check_config, line, expected_error):
    assert expected_error in check_config(text=f"{VALID_CONFIG}{line}\n", expected_status=1).stderr


@pytest.mark.parametrize(
    "flag, value, expected_text",
    [
        ("--node", "4096", "0 to 4095"),
        ("--node", "-1", "0 to 4095"),
        ("--memory", "512M", "MiB"),
        ("--memory", "0", "MiB"),
        ("--memory", "1,5GiB", "MiB"),
        ("--disk", "-4GiB", "GiB"),
        ("--disk", "nan", "GiB"),
        ("--disk", "99999999999TiB", "GiB"),
        ("--cores", "0", "1 to 256"),
        ("--cpus", "3-1", "0-3,8"),
        ("--cpus", "100000", "not available"),
        ("--listen", "7000", "HOST:PORT"),
        ("--etcd", "localhost", "HOST:PORT"),
        ("--rack", "a b", "letters"),
        ("--read-mode", "fast", "confirm, lease"),
        ("--write-pacing", "fast", "off, on"),
        ("--scrub-period", "0s", "from 1s"),
    ],
)
def test_invalid_value_is_named(check_config, flag, value, expected_text):
    error = check_config(f"{flag}={value}", expected_status=1).stderr
    assert f"{flag}: " in error and value in error and expected_text in error


def test_missing_key_is_named(check_config):
    text = VALID_CONFIG.replace('disk = "1.5 GB"\n', "")
    assert "disk is required" in check_config(text=text, expected_status=1).stderr


def test_missing_file_is_named(programs, tmp_path):
    error = programs.get_error("slotkv-server", "--config", tmp_path / "absent.toml")
    assert "absent.toml: No such file or directory" in error


def test_secret_in_the_file_is_refused_without_being_printed(check_config):
    error = check_config(text=VALID_CONFIG + 'password = "s3cr3t"\n', expected_status=1).stderr
    assert 'unknown key "password"' in error and "s3cr3t" not in error


@pytest.mark.parametrize("prefix", ["--", "--peer-"])
def test_address_beyond_loopback_needs_both_secrets(check_config, tmp_path, prefix):
    flags = [f"{prefix}listen=0.0.0.0:7001", f"{prefix}advertise=node7.invalid:7001"]
    for environment in ({}, {"SLOTKV_PASSWORD": "a"}, {"SLOTKV_PEER_SECRET": "b"}):
        error = check_config(*flags, environment=environment, expected_status=1).stderr
        assert "0.0.0.0:7001 is not a loopback address" in error

    secret_path = tmp_path / "secret"
    flags += [f"--password-file={secret_path}", f"--peer-secret-file={secret_path}"]
    secret_path.write_text("\n")
    assert str(secret_path) in check_config(*flags, expected_status=1).stderr
    secret_path.write_text("secret\n")
    check_config(*flags)
    del flags[1]
    assert "advertise must be" in check_config(*flags, expected_status=1).stderr


def test_every_key_is_documented(programs):
    help_text = programs.run_command("slotkv-server", "--help").stdout.decode()
    keys = {flag.replace("-", "_") for flag in re.findall(r"^  --([\w-]+)", help_text, re.M)}
    document = (REPOSITORY / "docs" / "configuration.md").read_text()
    key_table = document.split("## Keys")[1].split("\n## ")[0]
    documented_keys = set(re.findall(r"^\| `(\w+)` \|", key_table, re.M))
    assert documented_keys == keys - {"version", "config", "check_config"}
