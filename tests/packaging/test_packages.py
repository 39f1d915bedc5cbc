"""Uses each package as its users do. scripts/check_packages.sh unpacks the .deb and runs this."""

import json
import pathlib
import re
import shutil
import sys

import pytest
from harness.examples import check_import_and_ranker
from harness.programs import REPOSITORY


@pytest.fixture
def prefix(pytestconfig):
    """The directory usr of the unpacked .deb."""
    return pathlib.Path(pytestconfig.getoption("--bin-directory")).parent


@pytest.fixture
def output_directory(prefix, request):
    """A directory outside the checkout."""
    path = prefix.parents[1] / request.node.name
    path.mkdir()
    return path


def install_into_environment(programs, directory, *pip_arguments):
    """Returns the interpreter of a new environment, which takes NumPy from the system."""
    programs.run_command(
        sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", directory
    )
    python = directory / "bin/python"
    programs.run_command(python, "-m", "pip", "install", "--no-index", *pip_arguments)
    return python


def test_programs_run_main_job(shared_cluster, prefix, output_directory):
    flags = [prefix / "share/slotkv/workloads/ranking_tiered.toml", "--seed", shared_cluster.seed,
             "--key-count=20000", "--state", output_directory / "rows.state"]
    run_command = shared_cluster.programs.run_command
    run_command("slotkv-bench", "load", *flags)
    run_command("slotkv-bench", "run", *flags, "--rate=5000", "--warmup-seconds=0",
                "--duration-seconds=1")
    run_command("slotkv-bench", "verify", *flags)


def test_service_accepts_example_configuration(programs, prefix, output_directory):
    unit = (prefix.parent / "lib/systemd/system/slotkv.service").read_text()
    configuration = (prefix.parent / "etc/slotkv/slotkv.toml.example").read_text()
    configuration = configuration.replace("/etc/slotkv", str(output_directory))
    (output_directory / "slotkv.toml").write_text(configuration)
    for index, path in enumerate(re.findall(r'^\w+_file = "(.*)"', configuration, re.MULTILINE)):
        pathlib.Path(path).write_text(f"secret-with-enough-characters-{index}\n")
    command = re.search(r"ExecStartPre=/usr/(.*)", unit)[1].split()
    arguments = [argument.replace("/etc/slotkv", str(output_directory)) for argument in command[1:]]
    programs.run_command(prefix / command[0], *arguments)


def test_monitoring_files_are_installed(programs, prefix):
    directory = prefix / "share/slotkv/monitoring"
    programs.run_command("promtool", "check", "rules", directory / "alerts.yml")
    assert json.loads((directory / "dashboard.json").read_text())["panels"]


def test_links_of_the_manual_have_targets(prefix):
    directory = prefix / "share/doc/slotkv"
    targets = [path.parent / link for path in directory.glob("docs/**/*.md")
               for link in re.findall(r"\]\(([^):#\s]+\.md)", path.read_text())]
    assert directory / "docs/../CHANGELOG.md" in targets
    assert [target for target in targets if not target.exists()] == []


def test_cmake_project_needs_no_other_package(shared_cluster, prefix, output_directory):
    for path in (prefix / "lib/cmake/slotkv").iterdir():
        code = re.sub("#.*", "", path.read_text())
        assert not re.search("find_package|find_dependency|LINK_LIBRARIES", code)
    source_directory = shutil.copytree(REPOSITORY / "examples/cpp", output_directory / "source")
    run_command = shared_cluster.programs.run_command
    run_command("cmake", "-S", source_directory, "-B", output_directory,
                f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", output_directory)
    program = output_directory / "table_example"
    assert run_command(program, shared_cluster.seed).stdout == b"wrote and read 1000 rows\n"


def test_wheel_carries_its_libraries(cluster, output_directory):
    [wheel] = (REPOSITORY / "build/packages").glob("*.whl")
    python = install_into_environment(cluster.programs, output_directory, wheel)
    script = "import slotkv; print(open('/proc/self/maps').read())"
    maps = cluster.programs.run_command(python, "-c", script).stdout.decode()
    paths = re.findall(r"/.*/lib(?:absl|fmt|xxhash).*", maps)
    assert paths and all(path.startswith(str(output_directory)) for path in paths)
    licenses = "".join(path.read_text() for path in output_directory.rglob("libraries/licenses/*"))
    for phrase in ("Abseil", "Victor Zverovich", "Yann Collet", "TERMS AND CONDITIONS FOR USE"):
        assert phrase in licenses
    assert not re.search("liburing|libcurl|libspdlog", maps)
    cluster.create()
    check_import_and_ranker(cluster, python)


def test_pip_installs_from_git(cluster, output_directory):
    # A repository of the working tree, which may have uncommitted changes or no repository itself.
    repository = output_directory / "repository"
    git = ["git", f"--git-dir={repository}", f"--work-tree={REPOSITORY}"]
    run_command = cluster.programs.run_command
    run_command("git", "init", "--bare", repository)
    run_command(*git, "add", REPOSITORY)
    run_command(*git, "-c", "user.name=test", "-c", "user.email=test@localhost", "commit", "-mtest")
    python = install_into_environment(
        cluster.programs, output_directory / "environment", "--no-build-isolation",
        f"git+file://{repository}",
    )
    cluster.create()
    check_import_and_ranker(cluster, python)
